# D2c. Refused writes keep reads from a full disk

**How it showed.** Beside 400 writes a second to a shard whose only disk was full, most reads got `TRYAGAIN` after 3 s.

**Cause.** The shard answered each write with `Busy`, which says that it serves nobody. The gateway then paused its one lane to the shard, and probed
with one request at a time, in order of arrival.

**Fix.** A shard answers a request that its disks would not take with `Deferred`. A client already keeps those outside the
lane, and offers one every 10 ms.

**Test.** `a_shard_that_can_only_read_defers_writes_so_that_they_hold_up_no_read` in the worker. The client's half was already in
`long_requests_that_are_deferred_take_turns_and_hold_up_no_short_one`.

**Cost.** Every write to such a shard is now sent once, where most used to wait in the lane.

**An independent attempt to break it.** A review found that a write in doubt after a broken link still pauses its lane until its deadline, though reads pass between the pauses. It found no wrong answer. A named library's reads were served on a full disk.
