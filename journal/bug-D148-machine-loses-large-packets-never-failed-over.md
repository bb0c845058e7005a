# D148. A machine that loses large packets is never failed over

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** A machine that loses only its large packets keeps its shards for ever, and none of them serves.

Promises: a machine that loses packets is named by `status`, and its shards leave within about ten seconds, and P62 (any one machine can be lost or cut off, and every shard commits meanwhile).

Trigger: five machines, 128 shards, two copies and etcd. One that does not lead loses every packet of over 1,400 bytes, as with a wrong MTU on its port.

**Cause.** Its worker's reports do not get through, so it has no lease, and makes its link again every few seconds. Each `Join` is small and arrives, and `Roster::join` (leader/roster.rs) counts it as the event loop's word, so its silence never reaches the limit in leader/failures/evidence.rs. Heartbeats are small too, so it is never found sick.

**Fix.** [D147's probes](bug-D147-leader-loses-large-packets-stops-every-shard.md) find the machine sick. Also, a join no longer counts as the event loop's word if the same process answered nothing after its last one.
A worker whose only bad path is the one to the leader then still got its shards back, since its reports are small once it has none. So its heartbeat tells the leader of the lost probes, which keeps the machine out.

**Test.** `D148_a_machine_that_loses_large_packets_is_never_failed_over.py` in `tests/bugs/cases`. D147's story, and `a_worker_whose_reports_are_too_large_to_arrive_is_given_up_on`.

**Cost.** One rollback, if the machine cannot hand its shards over.
