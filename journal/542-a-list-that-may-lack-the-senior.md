# A junior has redis-py list the slots, if its list may lack the senior

**The problem.** Juniors answer `KEYS`, `SCAN`, `DBSIZE` and `PUBSUB` as if they were empty. redis-py reconnects to a restarted worker without listing the slots, so it may never hear of the
[senior](351-the-senior-master.md) ([B122](bug-B122-client-knows-only-juniors-flushes.md), which has the options that were argued earlier).

**Who is in doubt.** A list can have a junior and lack the senior only if that junior was first listed before the senior last was. The coordinator now records both, as counts of changes to the list.
A test checks that for every history of five lists of three workers. No junior is in doubt while one of the first masters has never left the list.

| Option | Why not |
| --- | --- |
| `CLUSTERDOWN` once for each connection to such a junior | It is exact. But redis-py retries ten times, so with more juniors a short-lived client would always fail |
| Refuse unless the host has listed the slots in the senior's time | Any other process on that host would hide the stale one for good |
| `ASK` to the senior, which answers that as if empty | It shows whether the client knows the senior. If not, redis-py has no node to ask, and does not list the slots |
| The first, but spare a client that has listed the slots in the last 5 s | Chosen, and the only one built |

Gateways tell the first shard's owner of each such listing. That is kept in memory, and to lose it only costs a refusal.

**Costs.** Once every master has restarted, a client's first such command on new connections may take 0.25 s longer. If the call names its own nodes, redis-py does not retry it, and raises `ClusterDownError` once.
The record of the masters has a new form. No release had the old one.
