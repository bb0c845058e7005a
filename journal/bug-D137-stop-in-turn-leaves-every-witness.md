# D137. A stop in turn leaves every witness in one zone

**Open.** The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** After a cluster has been stopped one node at a time, all its witnesses are in one zone, and it cannot start without that zone.

Promises: "No zone has half the witnesses", P87 (with three zones and two copies, every shard serves again after any one zone is lost), and P52 (nodes may be stopped "in any order and at any interval").

Trigger: six machines in three zones are stopped cleanly in the order of their ids, a second apart. Zones 0 and 1 are then started, and zone 2 does not come back.

**Cause.** `Marks::review` (leader/marks.rs) drops each witness as it stops, down to the last two, even when those are in one zone and no shard is in service any more. They all stay witnesses only if they all stop together.

**Test.** `D137_a_stop_in_turn_leaves_every_witness_in_one_zone.py` in `tests/bugs/cases`.
