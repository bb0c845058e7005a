# 581. Healthy through every gateway

**Problem ([E181](bug-E181-healthy-while-a-write-would-fail.md)).** `healthy` meant that nothing had been seen to fail. A write needs a gateway that runs and has a view, its path to the owner, a lease, enough disks, and the store.
Only the lease and the store were checked while nobody wrote.

| Option | |
| --- | --- |
| `status` writes through each gateway to each shard | Argued. That is eight million writes at 1,024 nodes. It needs a client's rights, grows every log, and leaves `/health` and the metric as they were |
| Each gateway keeps writing to a hidden key of each shard | Argued. No shard would ever be idle, so any lost machine would have uncommitted work |
| Each gateway probes every owner each second | Built, for up to 16 owners on other machines. At 1,024 nodes it would take a million links |
| With more owners, it probes two a second in turn | Built. Every machine is still probed each second. A fault of one path alone takes up to half a second for each node |
| The leader requires a fresh report from each gateway | Built. Complaints alone miss a gateway that hangs or is cut off |
| A node syncs an unnamed, empty file each second | Built. A named one would have changed which directories count as blank |

The owner's path to a copy is taken to be that of its node's gateway to the same worker. Only the first thread of a gateway is checked.

**These checks move no shard.** They go by silence, which a busy process also causes. Moves still wait for links that break, or for writes that stall.

**A sick machine.** The cluster used to be healthy once such a machine had no shards. That is still so if it is only slow, and its gateway then gets twice the time. If it loses every large packet, its gateway is named until the node is drained.

**A wrong guess.** The reports were first to follow the feed's confirmations, with no timer. With a lease of a minute those come ten seconds apart.
