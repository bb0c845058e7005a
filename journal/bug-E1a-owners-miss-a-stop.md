# E1a. With four nodes or more, a clean stop lost answered writes

**How it showed.** Four nodes were stopped one after another under light load. About half of the counters lost their last second.

**Cause.** A stopping worker told only the owners that had a link to it at that moment. A shard that changed hands afterwards never
learned that the copy had gone, and went on answering when the next one went. Nothing at all kept the witnesses from leaving a shard
that still had its copies.

**Fix.** The leader, which hears of every stop, now decides, in `leader/stops.rs`. It has a shard released if it could not commit with
only the copies and witnesses that stay. It puts none in service that could not, and it lets a stopping worker exit only when no shard in
service needs it. Owners no longer keep a list of stopped keepers. We did not put that list in the view: it would have been one more
stored entry, and would not have told a keeper when it may go.

**Test.** The simulator's `nodes_may_be_stopped_in_any_order_and_at_any_interval` stops three to eight nodes under load, with one copy or
two, one coordinator or three, and up to 7 s between stops. Any rollback fails it.

**Cost.** The protocol changes: `ReleaseShards`, `StillNeeded` and `MayExit` replace `Stopping`. A released shard begins a new tenure,
from memory. If half of the witnesses stop at once, every shard leaves service until the witnesses have been changed. A stopping worker
that has no leader, and sees shards in service, waits 4 s for one.

**An independent attempt to break it.** Random stops in the simulator were combined with a stalled or slow disk, a stalled store, a killed coordinator, a full
disk, a lost node, rolling restarts, and a repair of the only copy: 48 to 350 seeds of each. They found [E12](bug-E12-witnesses-that-were-let-go.md), and
nothing else.
