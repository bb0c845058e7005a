# B55. A worker's lease outlasted its machine's suspension

**Found by** an independent check of the core protocol, on real processes. 253b789 has it too.

**How it showed.** One of three machines was suspended for 4 s with its monotonic clock standing still, as in [B21](bug-B21-suspended-leader-keeps-the-clock-behind.md). Every wall clock was right.
Its shard failed over, and the durable port confirmed a new value. When the machine woke, its durable port gave the old one, for about 20 ms, or for over half a second if it woke cut off. That breaks P16. Nothing was lost.

**Cause.** The worker measured its lease by the monotonic clock alone. The leader's clock ran on, so it fenced the world-line while the worker still had most of its lease left.

**Fix.** A lease holds only while both clocks are inside it, each measured from when the granted beat was sent (`worker/uplink/lease.rs`). So a grant that waited through a suspension gives nothing either.
The worker reads its wall clock afresh once a turn, after it has read the turn's requests. If the wall clock alone has ended the lease, it sends an urgent beat at once.
Each grant replaces the wall clock's limit, so a clock that is wrong, or was set back earlier, works as well as a right one.

**Tests.** The four in `worker/tests/leases.rs` fail if the wall clock is not consulted. The fresh reading has no test of its own.
On real processes, the independent check's case gave old values in 7 of 8 suspensions before the fix, and in none of 8 after it. Half of each woke cut off.
Under the recorded load, a minute of 25 suspensions and killed workers broke no promise. The independent check had seen P16 and P7 broken there.

**Cost.** A wall clock that is set forward past the end of the lease holds that machine's requests for a round trip to the leader and the client's next attempt. One that is set back costs nothing.
In 24 steps of 0.3 s to two days, both ways, the next read took about 3 ms after a forward step, and 11 ms at most. No command failed, and there was no rollback or failover.
If no leader can grant just then, they wait until one can, which adds at most a lease to that outage.
A wall clock that gains a whole lease during every round trip keeps its worker from answering, while `status` says healthy. That took a clock that ran 1,000 times too fast, and one at 300 times failed nothing.
A worker's turn reads the clocks twice more, which was not measured. No message or format has changed.

**Siblings,** by reading. A leader grants and answers only after a round of the witnesses, and never by a clock. If its clock stands still, it only waits longer for others' leases, as a standby does.
A client's view is confirmed by a grant for a beat that was sent after it asked. Relays hold no lease. But the bound on a session's loss did go by the monotonic clock, which was [E68](bug-E68-suspended-session-is-not-held-back.md).

**What is left.** If the wall clock does not show the suspension when the worker wakes, the worker [cannot know of it](../docs/contract.md#limits-that-no-fix-can-remove).
The same goes for a wall clock that was set back since the last granted beat, by about as much as the suspension lasts or more.

**An independent attempt.** A check saw no stale read in 40 suspensions, where 539d363 gave one in 11 of 13. About 2,000 steps of wall clocks caused no rollback.
A stale read remained in three of six suspensions whose wall clock was set back as the machine woke, which is among [the limits](../docs/contract.md#limits-that-no-fix-can-remove).
