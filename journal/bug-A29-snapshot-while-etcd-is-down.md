# A29. A snapshot of every disk is served while an intact etcd is out of reach

**Fixed** by [entry 202](202-waiting-instead-of-guessing.md), which reversed the choice below. It came with the fix for [D33](bug-D33-old-member-breaks-etcd.md), and is what the fix of [A26](bug-A26-old-disk-while-etcd-is-down.md) left. That entry called it a limit. A review of the journal numbered it, since it breaks P17, and 253b789 never led without its store.

**How it shows.** With two copies, every machine is started from one snapshot, while etcd has the later record and cannot be reached. After ten seconds a coordinator leads with the witnesses alone, and the writes since the snapshot are missing with no error.
In the simulator, `status` then showed `committed` going down. By reading, that leader writes its own record over etcd's when it can, unless etcd's has a later term.

**Why no fix keeps both promises.** Take the snapshot at the moment of a power cut. In one run the machines start again at once, and etcd is broken, because a member's disk went back. In the other they went on, confirmed more writes, and were then put back to that snapshot while etcd was out of reach.
Everything that the nodes can read is the same. P20 says that they must serve in the first run with no operator, and P17 says that they must not in the second.

**The choice.** Waiting for etcd after every blackout would end this bug, and would bring D33 back for a blackout. That was not built. The first run needs one old disk, which the contract says that a cluster survives. The second needs every disk to be old at once, and its writes are gone from every
disk whatever the cluster does. A cluster without etcd, or whose etcd is in the same snapshot, serves the snapshot in any case. So D33 was the worse bug, and its fix stays.

**Test.** `a_snapshot_of_every_disk_is_not_served_while_the_store_is_out_of_reach`, in `sim/tests/broken_store.rs`, failed until then.
