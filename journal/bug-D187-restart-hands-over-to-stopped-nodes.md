# D187. A restart of the coordinator's node hands over to nodes that are stopped

An independent check of the fixes found it on 18703cee. The fix of D137 made it.

**How it showed.** Nine machines in three zones, with no etcd. Four were stopped cleanly, and the other five served. After a clean restart of the coordinator's node, nothing served until a sixth machine was started.

**Cause.** Any stop of the last coordinator was taken for the end of the cluster, and [handed over](560-handing-over-at-the-last-stop.md) to all nine.

**Fix.** While two other nodes stay, it hands over only to a group that they and the coordinator's node can start by themselves.

**Cost.** If the last coordinator stops while too few for that are left, and they then stop too, the next start needs them. The leader cannot tell that from a restart.

**Tests.** The case in `tests/bugs/cases`, and `nor_does_a_restart_of_the_last_coordinator_hand_over_to_nodes_that_have_stopped`.
D137's story had required a handover in that very scene, with seven and twelve nodes. Where it goes zone by zone, each zone's coordinator now stops last.
