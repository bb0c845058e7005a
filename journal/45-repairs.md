# 45. Five holes in keeping copies whole

All five were known from reading the code (journals 16 and 41). Figures are from a 32-core Xeon VM that was busy with other work,
so the bytes mean more than the seconds. Options with no figure were only argued.

**A block too large to send.** One short command can log any amount, and a block travelled as one frame of at most 512 MiB.
Refusing in the store cannot be complete: a long key, `SETRANGE`s in a `MULTI`, receipts and snapshot chunks all add up. Splitting
a version into several blocks would put positions in the chain that are no version's. So the *stream* splits: a payload over 4 MiB
goes in pieces, and the copy joins them and checks the hash of the whole. The files are unchanged. We thought that was enough, but
a `COPY` of 560 MiB then held its worker past the lease and cost a rollback. So an operation also may copy only 128 MiB. That is
a bound on bytes, not on time: the largest leaderboard may still take its worker a long while.

**Rot.** The owner paces a scrub, as one more job in the stream, so it costs the same with 8 shards or 8,000. On finding damage,
the obvious answer was to forget the index and survey again. But a survey takes a bad sector for a passing error and fails for
ever, which with one copy would stop commits for the sake of a file that nobody needed. Deleting the file at once would turn a
misread into a loss. So it is only *suspect*: unused, and pruned once replaced. Under the main job a worker read 1 MB/s (163 MB
for four in 41 s, beside 2,744 MB written). That is twice what it verifies, since a step ends inside a buffer. Three bytes changed
in a snapshot of 150 MB were found after 41 s with one copy, and in one of 130 MB after 33 s with two.

**A disk that stays full, frozen or slow.** Draining the node would be simplest, but one hot shard could then empty each node in
turn. So a *copy* is condemned, and its node only gets nothing new, for twice as long each time. The simulator found two faults in
the first version. We timed from the first sign of trouble, and every new owner shows its copies as unanswered for a moment, so
sound ones were condemned; now the time is added up. And a shard could flee to a condemned copy, and a drain add one back: one run
changed owner 130 times. Nothing is done with one copy, where a stalled shard is evicted.

**A copy one block behind.** A new owner reads the last 4 MiB of its log back, and starts as if it had written and committed them.
The protocol is untouched, since a copy that lags has always been served from there.

**Reading twice.** The route is found backward, so all files were verified before any was applied. Keeping them in memory needs
more than the data does; reading only headers saves nothing where blocks are small. Instead the survey applies the obvious route,
32 blocks late in case of a rollback, and the index judges it afterwards. A wrong guess costs an ordinary load. None of the 16
restarts below that guessed had a wrong one, but their logs held no rollback. A thread also reads 2 MiB ahead.

Seconds from `tidemark up` to `ready`, with four workers and one copy, the three taking turns on the same files:

| After `tidemark bench` of | | Twice | Once | Once, reading ahead |
| --- | --- | --- | --- | --- |
| `tidewater.toml --sessions 750000`, 32 shards | MB read | 3,074 | 1,533 | 1,533 |
| | Seconds | 2.11, 2.12, 2.21, 2.00 | 1.18, 1.25, 1.18, 1.25 | 1.24, 1.33, 1.19, 1.38 |
| `one-board.toml --sessions 400000`, 4 shards | MB read | 1,620 | 810 | 810 |
| | Seconds | 2.17, 2.50, 2.86, 3.38 | 1.80, 2.20, 2.33, 1.98 | 1.49, 1.55, 1.70, 2.06 |

Reading ahead costs a little where the disk is the limit, and pays where one shard's processor is. It stays for the second.

## Two more, found from outside

**Files that go from under a busy copy** ([40](40-outside-check.md)). The options were only argued. `inotify` is prompt, but it has
limits and overflows, and the simulator could not run it. Holding every file open takes a descriptor each. So the probe that idle
copies had now goes to all, each second, ahead of any block: one listing a copy, on a disk thread, with no read or sync. That was
the reported bug. Asking what else a listing would miss found three more.

- *A file replaced by one as large.* The index now keeps each file's inode and time, taken from our own descriptor after a write.
  A mere `touch` therefore makes the copy read its files again, which is safe.
- *The open segment, cut short.* The next write, at its old offset, made it full length again, with a hole. Each write now checks
  the size first. What is cut in the instant between the two, or overwritten in place in the open file, is left to the scrub.
- *A spool deleted while the disk is full.* Its blocks are filed from memory, but if that failed they went on counting. A probe now
  looks for such blocks in the spool. The spool's own check runs each second, not every two, and compares inodes and times too.

The tests are in `crates/log/tests/meddling.rs`, on real files, and the simulator has the fault `Meddle`. Its story passed at first
with the old behaviour planted, because each shard had only its open segment; it now restarts the nodes first. Three tests of rot
failed, because they flipped a bit with an ordinary write, and the new time gave it away before the scrub did. Their helper now
puts the time back, as rot would leave it. Their assertions are unchanged.

**A drain that returned early.** `tidemark drain` leaves a copy that has nowhere to go, and judged that by every other node being
among the shard's copies. On four nodes that is also so while the replacement is being filled. Stopping the node then would have left
two copies, not three. It now also requires that fewer than three other nodes are up. A test on real processes could not fail (the old
code passed five times in five, since a small copy fills between two polls), so the test is a story with the new copy's disk held.

## Three more, found by reading before the release

The first two need a disk that stays too slow, and no node to spare. The figures are from the story in
`crates/verify/src/sim/tests/compaction.rs`: twelve shards on three nodes, four seeds, sixty simulated seconds.

**Refills starved compaction.** A worker takes one snapshot at a time, a refill always went first, and a refill shortens nobody's log. Some
shard always wanted one, so the *sound* disks grew steadily, to 29–40 MB. Now a compaction that is due goes between two refills, and they stay
under 3 MB. It goes to every open copy, so it is a refill too. A shard that cannot serve or commit still goes first. Making refills back off was
only argued: it would also delay a disk that has been mended.

**Refills that never ended stayed on the slow disk.** Their snapshot was deleted, but not the blocks that came with it, and only a refill that ends
is followed by a prune. That disk grew steadily to 1.7–2.4 MB, and once full it could never have been refilled. No owner counts on those blocks, so
they now go with the snapshot, and it stays at about 0.4 MB. One that a crash cuts short still waits for the next prune.

**A failed sync was remembered after the shard had shifted away.** A worker reads nothing of a file past a failed write, but the next keeper
knows of no failure and may rely on what it reads back. Given the shard again, the first could not load it. We have only seen this in a story of
the log alone. The memory of failures now goes with the directory.
