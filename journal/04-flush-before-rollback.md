# Spare what does not depend on the failure, by flushing first

**Problem.** Rolling every shard back to the last cut costs every active session its last 50 to 100 ms, even sessions that
never came near the failed shard.

**Options** (argued; the chosen one is model-checked).

1. *A recovery cut over sealed versions, persisted or not.* It spares the most and waits for no disk. But what a session
   is told it kept is then not yet committed, and a second failure lowers the cut again, so sessions must be judged by a
   chain of cuts. It changes the one invariant that everything else leans on.
2. *Roll back only doomed shards, as they are found.* It needs a barrier all the same, since a spared shard's open version
   may depend on a doomed one, and it gives each shard a world-line of its own.
3. *Flush, then roll back as usual.* Workers stop, seal and persist. The greatest consistent cut then holds every version
   that does not depend on a lost one.

**Choice.** The third. The recovery cut is still an ordinary committed cut, so safety does not depend on the flush at all:
if it times out (250 ms), more is lost and nothing is wrong. A spared shard has nothing to undo, and its sessions move on
without being told.

Under dense traffic a flush spares nothing and would only lengthen the outage. So the coordinator waits only for workers
that have a shard whose last version did not depend on a failed shard. On the main workload there are none.

**Cost.** When there is a flush, every worker pauses for about one disk sync.
