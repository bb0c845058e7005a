# 77. Full disks and bad sectors

## A full disk

**Problem.** At 13c9553 a load ended by writing one sector, to prove that the disk took writes. With one copy and no sector left, the shard
could never be loaded, so it could not be read, drained or backed up. With a few sectors left it served, took writes, stalled, and was evicted
again, and each rollback restarted the drain. Options with no figure were only argued.

| Option | Verdict |
| --- | --- |
| Keep a ballast file, and delete it when the disk fills | Clients fill that space too, within milliseconds |
| Copy the files of a shard that is out of service | A second way to move a shard, and it serves no reads |
| Serve reads, and refuse writes | **Chosen.** A version that only reads writes no block, so it commits with no disk. A drain refills from memory, and a backup only reads |

The hard part is knowing when to take writes again, since a wrong yes costs a rollback. One sector proves too little. A trial write of megabytes
by each of a hundred shards would itself fill the disk. So each probe, once a second, asks the file system how much is free, and wants 1 MiB,
or as much as the last write that failed. Only after a failure does it also write a sector, which catches quotas and failing syncs. Because
every copy asks, idle shards turn read-only with the busy ones. Otherwise each would cost a rollback of its own, at its next write.

A read that finds a key past its deadline logs the deletion, so that no slower clock brings the key back. On a read-only shard it is undone and
gets `Busy`. Answering "missing" without the log would break promise 6.

On real processes, with an ext4 disk of 64 MiB filled by another program to 0 or 8,192 bytes under writes: one rollback, and then reads, a backup
and a drain all worked, also after a clean stop and after `kill -9`.

**What we had missed.** When the whole of `up`'s directory was on that disk, the restart failed: the embedded store writes a new file whenever it is opened.
There a ballast does work, because nothing else in Tidemark writes to a disk with under 1 MiB free. The store keeps 4 MiB, and frees 128 KiB at
a time when a write of its own finds no space. Then both restarts worked, with the disk filled again before each.
A directory from 13c9553 has no reserve until it has been opened with 8 MiB free.

**Not done.** A full shard cannot be emptied, since a deletion is a write. A refused write gets `TRYAGAIN` after the timeout, and only `status` says why.

## A bad sector

**Problem.** When a copy was opened, `EIO` from any file failed the whole survey, on the grounds that the error might pass. It never did, so the
copy was retried for ever and never refilled.

Such a file is now *suspect*, as one is that fails the scrub: nothing is recovered from it, and it is deleted only once a snapshot has replaced it.
So a passing error costs a refill, and never data. Only `EIO` and `EBADMSG` count. A lack of descriptors or of permission says nothing about the file.
Reading round the bad sector was only argued: a snapshot with a hole is useless anyway.

The same held for a dead worker's spool, where one bad sector stopped every shard on the node. That file is skipped too. Its marker stays until the
copy is known to be whole without it, or a passing error would have had the spool collected.

A copy that finds one file changed used to read all its files again, while blocks waited. It now reads only that one.

The simulator's damaged disks now also have bad sectors, and 142 of 4,000 runs met one.
