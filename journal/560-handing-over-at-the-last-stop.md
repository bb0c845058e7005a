# 560. The last stop hands over to witnesses in every zone

**Problem.** After a stop in turn, the next start needed the last two nodes, and so their zone ([D137](bug-D137-stop-in-turn-leaves-every-witness.md)).
When every witness has restarted, a check strikes one out. So a group can start without a zone only if it is as large as four of six, and one witness in each zone is no use.

| Option | Verdict |
| --- | --- |
| Never drop a witness that stopped, if the group would then need some zone | Argued. The third stop of six would stop every shard. So would a crash while one zone is down for maintenance |
| Stop shrinking once no shard is in service | Too late. Shards serve on the last two nodes, even in one zone |
| Let a claim trust a store that records a complete stop | Argued. That store may be a snapshot, which is A79 |
| **Shrink as before, and hand over to the stopped nodes at the end** | Chosen |

**The rule.** A change of witnesses takes two records: one names both groups, and the next only the new one. The first needed a majority of each.
In a *handover* the first changes nothing else, and needs only the old group. That is enough to make the old group refuse its earlier records, and a claim from the first needs both groups.
The second has all that was announced, and nothing follows it until most of the new group have accepted it.

`models/named_disks.py` holds in six more scenarios, with rivals, old disks and empty ones. It loses a change if the old group need not accept.

The leader hands over when no shard is in service, and a stop leaves only one node or no coordinator. It chooses among the nodes that run and those that stopped cleanly, which the record now lists.
A node that failed may be gone for good, and a group that needed it would turn a restart into an outage. Without zones, with one copy, or with under six such nodes, nothing changes.

**What went wrong first.** The simulator found each of these.

- The last node had lost its relay, and was not linked when the leader looked. The stop now waits up to 3 s for such a witness.
- The leader's next record went back to the old group, which it still held as the one it wanted.

An independent check then found that a mere restart of the last coordinator handed over too ([D187](bug-D187-restart-hands-over-to-stopped-nodes.md)).

**Costs.**

- After such a stop, the last two nodes cannot start by themselves. Six nodes need four, as they do after they all stop together. No rule allows both, since the two sets need not overlap. `status` names the nodes that it waits for.
- The last stop makes two more changes.

**What it does not give.** The next start must find the second record, in the store or on a node that stopped last. If etcd lost its majority early in the stop, and the last zone stays away, the cluster waits for that zone.
It has to, since that zone may have gone on committing without etcd.
Likewise, a shard that committed writes in the last zone alone has them nowhere else.
