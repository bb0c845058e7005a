# 72. Backups and restores with no limit on a key's size

**Problem.** At 13c9553 one key could defeat a whole backup. A list element near 64 MiB, whose key had been renamed to a longer name,
passed `restore --check` and then failed `restore`, because no `RPUSH` could hold both. 256 members of 2 MiB failed `backup`, because
one step of the snapshot was larger than a frame. By reading, so would any version that logged 512 MiB, and any that logged 64 MiB
could get the backup cut off as having fallen behind.

The cause is the same in each: what a store can come to hold is not bounded by what one message can carry.

**Options for restoring**, all but the last only argued.

- *Cleverer commands*, such as building a value under a short name and renaming it. `RENAME` has limits of its own, and so will every
  command that is bounded in future. Each would be one more way for a backup to be unusable, found on the day that it is needed.
- *Larger requests for a restore.* It moves the limit.
- *Writing the new cluster's files directly.* Rejected in [35](35-backups.md), for reasons that still hold.
- *Sending effects in pieces*, chosen. The store exports a key with the snapshot's own code. The shard gathers a batch from requests
  of 1 MiB, and applies and logs it as one write. Whatever loads from a backup can be imported, so `--check` need only decode it. The
  code that turned each type back into commands is gone, and a new type needs none.

Two things were not obvious.

- *A deadline must follow its key's cells.* If it came first and had passed, the new cluster could expire the half-written key, and
  the remaining cells would make it again with no deadline.
- *I first left out receipts*, since effects can be applied twice. But a late duplicate of a batch could bring back part of a key that
  had expired since. A piece now has a receipt like any other write.

**Taking a backup.** Chunks and blocks wait in a queue at the worker, and go in pieces of 4 MiB behind a window of 16 MiB. A backup is
cut off for lack of progress, or for a backlog of 256 MiB not counting its largest block, so one large write never does it.

A fixed `--rate` could also make a backup nearly endless: the log piles up beside a slow snapshot, and growing data runs away from
it ([71](71-snapshots-that-end.md)). The rate is now set aside while the blocks received exceed twice the chunks by 16 MiB.

**A full cluster did not fit its twin.** I filled a cluster with `--max-memory 32MiB` until it refused a write, in four ways, and
restored each into a cluster with the same flags. A sorted set built in order of score failed, since the same members pack less
tightly when they arrive in another order. A restore may now pass the limit by a quarter plus 128 MiB. Ignoring the limit altogether,
as loading a shard does, would let a backup that is far too large get its workers killed.

**Checked** on real processes with two copies: a list whose name and only element are each 100 bytes short of 64 MiB; a field, a
set's member and a sorted set's member of that size; a string of 64 MiB; infinite scores; the latest possible deadline; and 20,000
elements under a name of 1 MiB. All came through two refills of an emptied node, a backup of 385 MiB, a restore to another number
of shards, and a crash. `cli/tests/backup.rs` keeps a smaller case.

**What it costs.** A shard holds a batch twice for a moment, which for the largest key is 128 MiB more. `--check` still cannot know
whether a cluster has the memory or the disk for a backup.
