# 871. Two hops

**Problem.** With 1,000 clients, each packet brings a worker about one request. On 32 VMs with the links and load that they would have among 1,000, 17b4b48b carried 47,000 operations a second each, of 60,000 offered.
A trial of two hops carried all of them, but had fixed groups and intervals, no flow control and no closing.

## The rules

1. A worker tells its clients, among their replies, to come through groups of a given size. Each client draws one *entry* for each group.
2. The entry forwards [channels](870-one-channel-layer.md) unread, only to processes in its view, and with the trust that the client proved to it. Each hop has its own login and TLS.
3. Trunks are written in rounds, 1 to 20 ms apart.
4. A change of way is a broken link. Requests are sent again in their slots, so receipts keep them from running twice.
5. A client leaves an entry that breaks, loses its shards, or leaves a ping unanswered for 100 ms and four times the usual wait.
   If the entry cannot reach the owner, or none has worked for 2 s, it goes directly for a while. Only direct links report a broken path.
6. A forwarder that finds its lease ended closes every trunk that has forwarded, unread and unsent, and forwards for no trunk that it accepted before ([A138](bug-A138-paused-tunnel-host-passes-on-abandoned-write.md)).

`models/two_hops.py` checks rules 4 and 6 in 37,011 states, and catches six planted bugs. One is new since A138: a round written after a pause, with nothing read.
Four seeds in 13 of the simulator have two hops from the first client on. It catches four planted bugs. Late delivery is not among them, since its checker lets a write in doubt run at any time.
That is guarded by the worker's tests and by A138's case, which runs the same code.

## When it is on

| Who decides, and by what | |
| --- | --- |
| The client, by its requests for each packet | Argued. A lone client of 1,000 idle workers has thin packets too |
| The leader, for all | Argued. It adds to the view, and one hot worker would slow every other's clients |
| The worker, by packets a second | Argued. The limit would differ tenfold between networks, and two hops remove the packets, so it would flap |
| **The worker: on by busy time and thin packets, off by clients and rate** | Built. Two hops change neither of the last two |

That is untrue of clients that wait for each reply, whose rate falls with the delay. So the advice is on trial for 3 s, and after a failure rests for 10 s, then four times as long, up to 11 minutes.
A worker that has never had 128 links counts nothing, so the main job on one machine pays one comparison for each read. That cost was not timed.

## Measured

One quiet machine of 32 cores, which also ran the clients as threads. `scripts/many_clients.py target/release/tidemark --nodes N --clients C --rate R --seconds 4`, at 31974f7f, against the same with
`HopLimits::clients` out of reach. Three runs each, in turn, of about 50 s. The host withheld 62, 21 and 5 s of processor time from those with one hop, and 38, 6 and 9 s from the others. No answer was wrong.

| Workers, clients, offered | Hops | Thousands/s | Packets an operation | Workers' µs | Clients' µs | Reply p99, ms | Commit p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16, 200, 960k | One | 960, 964, 960 | 0.61, 0.70, 0.72 | 12.6, 13.2, 13.3 | 13.4, 13.8, 14.3 | 115, 146, 102 | 210, 209, 177 |
| | Two | 960, 959, 960 | 0.43, 0.45, 0.46 | 16.7, 17.2, 17.2 | 9.9, 9.9, 9.9 | 39, 36, 34 | 17, 15, 14 |
| 16, 1,000, 960k | One | 480, 484, 692 | 1.88, 1.96, 1.51 | 19.3, 19.3, 14.2 | 40, 39, 28 | 5,177, 5,145, 3,080 | 463, 432, 389 |
| | Two | 579, 1,084, 996 | 0.93, 0.52, 0.58 | 14.3, 8.6, 9.5 | 34, 16, 18 | 4,719, 1,679, 2,327 | 434, 313, 317 |
| 32, 1,000, 1.92M | One | 272, 311, 305 | 3.38, 3.20, 3.38 | 37, 33, 35 | 71, 62, 66 | 9,699 in each | 741, 590, 578 |
| | Two | 447, 535, 641 | 1.91, 1.55, 1.13 | 24, 20, 17 | 47, 37, 30 | 8,159, 7,963, 7,602 | 643, 549, 471 |

- With 1,000 clients the machine was saturated either way. A rate above the offer is a backlog being cleared.
- With 200 clients and two hops, workers took a whole core each, probably by polling while idle. Commit time is counted from the reply, so the slower reply hides part of it.
- On 32 VMs with 1,024 clients, at the same commit, two hops came on everywhere and held 60,000 a second each. **Commit p99 was 750 ms, against a target of 250,** and reply p99 3.7 s. Nearly all workers also throttled bytes.

**A wrong guess.** At first each end set its gap by the time that its own rounds took to write. In that run a client had one trunk, so its rounds were cheap. Entries read 14,000 to 16,000 packets a second from clients, and wrote them 2,800.
A pong now carries the entry's gap, and the client writes no more often. The figures above are from before that. With 256 clients of eight local nodes, packets an operation fell from 1.26 to 0.54.
Those were single runs of debug builds on an overloaded machine, with other commits between them, and reply p99 rose from 0.4 to 1.1 s.

On ten local nodes with TLS and a password, 200 clients lost no answer while one worker paused for 350 ms, one was killed and one paused for 2 s. Nothing was rolled back.

## What is left

1. The target on many machines. Commit time there is also the slowest machine's, which two hops do not change.
2. A client first dials every worker directly, and is then told. The feed could tell it beforehand.
3. Steps of chains, and subscribers' links, still go from every worker to every other.
4. Threads that share I/O threads each take their own trunks to entries.
5. Bytes that a forwarder's hub could not yet write, as during a handshake, leave after a pause with no look at the lease. Tunnels had the same gap. An owner could close it by refusing a round that is a lease late by its sender's clock.
6. Groups ignore zones, so a request may cross twice.
7. A forwarder has no total bound on replies that paused *gateways* leave unread, beyond each channel's window and the hub's 1 GiB for a connection. Native clients share the hub's 512 MiB.
8. A ping waits behind a large request, so a value of many megabytes can make a client leave a sound entry and send again. After 2 s of that it goes directly.
