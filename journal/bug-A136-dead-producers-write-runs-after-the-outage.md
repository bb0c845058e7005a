# A136. A dead producer's write runs after the outage, over a confirmed one

An independent check of [patient connections](550-patient-connections.md) found it. It is a regression.

- **Promise:** a gateway that was cut off "reads each connection to its end", and drops a write whose client has hung up (contract, Ports for stock clients). Patient commands "time out as usual once their client has hung up" (clients/stock/README.md).
- **Trigger:** a program shares an ioredis connection with a BullMQ `Queue`. Its gateway is cut off. It sends `SET save old`, and dies five seconds later. Its successor has `SET save new` confirmed elsewhere. Ten seconds after that the cut ends.
- **How it shows:** the key holds `old`.

| How it dies | Runs that showed it | On the earlier build |
| --- | --- | --- |
| With its machine, so that no hang-up arrives | 3 of 3 | 0 of 1 |
| It is killed with 90 or 160 MB of jobs behind that write | 3 of 6 | 0 of 1 |
| It is killed with 1 MB behind it | 0 of 1 | |

The contract excepts "a hang-up that the network delays", which may be read to cover the first row, but not the second. Before, the deadline ended such a write after 3 s.

- **Cause:** only a hang-up that has been seen ends patience (crates/gateway/src/connection/leaving.rs:78). In the second row it presumably lies behind the 64 MiB that are read ahead, so that the client's presence is `Unknown`.
- **Fix:** patience lasts only one timeout past the last sign that the client is there ([620](620-signs-of-a-patient-client.md)).
- **Cost:** a live client that is out of reach for a timeout, or has sent more than the gateway can read ahead, gets errors in an outage, as other clients do.

**Tests.** `A136_a_dead_producers_write_runs_after_the_outage.py` in `tests/bugs/cases`. `crates/gateway/tests/gateway/untimed.rs` covers a shard's outage and a paused gateway.
