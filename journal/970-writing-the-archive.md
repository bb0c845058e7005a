# Writing the archive

A studio could return only to a backup, and a lost region lost everything. The archive must hold a committed cut of every second, cost
no reply or commit anything, and have no gap through restarts, moves and failovers. `crates/archive/src/writer/mod.rs` has the rules.

## Where the blocks come from

None of the first three was built. Each was set aside on reading the code.

| Source | Why not |
| --- | --- |
| The backups' taps | They send uncommitted versions, and end when a shard moves |
| The owner's writer, or a follower, hands blocks to a thread | Both keep a bounded amount in memory (32 and 64 MiB), so a slow store needs a reader of files anyway. That would be a second path, and on the workers' loops |
| Each node uploads all that its copies are sent | It would store undone blocks and mirrors' partial ones, and readers would have to tell them apart |
| **The leader names two committed positions, and a node reads what lies between from its files** | Chosen |

A position is a hash of the log before it. So a walk backward from a committed one finds exactly its ancestors, whatever else the files
hold, and that one rule covers rollbacks, deposed owners and partial blocks. Cuts in which a shard is held are skipped, since the next
cut need not descend from them. The uploader is a process of its own, and keeps nothing. A new leader reads the last entry and goes on.

It costs one more read of the log. On a real disk that is direct I/O, a third of what three copies write.

## Keeping blocks until they are archived

The obvious way is to tell every copy how far the archive has got, and have a prune stop there. But a move deletes a whole copy, a refill
clears one, and the accounts of disk space in `copies/space.rs` would all have to learn of it. Instead the data directory *renames* a
file that a copy removes. No worker's logic changes, and one thread deletes those files if the disk gets within a margin of short.

A file may go once a cut that was taken after its removal is in the index. That needs no reading of the file and no clocks. The model
finds a gap if it goes one cut sooner (`the_model_notices_a_file_that_is_released_one_cut_early`).

## Snapshots and gaps

A snapshot is a copy's own, with its log up to a committed position, so no worker makes one for the archive. It is up to 2.5 times the
data, so it waits until the copy has just been compacted.

The contract had a gap end "once the affected shards' new snapshots are committed". Here every shard starts again. When disks need the
room nearly all are affected, and finding them one at a time would be slow. Nodes work side by side, so it takes about as long. It costs
one more upload of all the data when a single shard is given up.

## What went wrong

- **Only segments were kept at first.** The first run wrote 788 MB for 10 MB of data, and seemed to have taken no snapshot. Its shards were
  compacted several times a second, so the position that the leader named was before the only snapshot left. Removed snapshots are now kept too.
- **A drain did not wait.** With one copy, the new copy begins with a snapshot, so switching the old node off at once lost the last second.
- **A lost object went unnoticed** until the next snapshot, up to six hours. Each minute the leader now looks for the objects of 600 needed
  entries. It reads none, so damage inside one is still found only by `restore --check`.
- **Each snapshot read the node's shared logs again.** With 4,096 shards under load on ext4, an archive began at about ten shards a second. They are now
  read once for an order, and the same cluster ends a gap in 12 s.
- **Snapshots were ordered by shard,** so with a short `archive_keep` the last shards never got their turn. The oldest wish now goes first.
- **A free number was taken for the end of the index.** A reader renamed the directory away for 4 s, as an unmount would. The leader wrote into the bare
  mount point, passed a promoted standby's mark, and went on serving. An append now needs the claim, and the very entry before it.
- **A leader that started on a bare mount point began a second archive there,** so it would never see a mark. The leader now tells every node of its claim, and each
  keeps a hash of the cluster and URL in its file `archives`. A free URL is claimed only once every owner, and most nodes with a copy, have said that they have no such note.
  A note of the leader's own would miss a node that never had the mount. The record would be surer, but is a stored format. Asking delays a new archive by up to a second.
  That lost a new cluster's first changes in a crash (a test in `moments.rs` failed), so the leader that founds a cluster does not ask.
  The notes have since given way to [the record](971-the-archive-goes-on-the-record.md).
- **An archive could begin in a backup's directory,** and `restore` then took its empty index. That URL is now refused.
- **Giving up a shard raises no version,** so "announced" could not be told by progress alone. The sampler looks at its epoch.

## Switchover

It closes the old cluster as a restore does, under an id of a reserved form, so no stored format changed. The leader records another
reserved id when it sees the mark, and nothing reopens that.

The first `--undo` looked for a mark and then reopened. A reader ran it while a switchover waited for a dead follower: both succeeded, and 188 durable
writes were lost. The two now meet in the index, as `node/backup/switchover.rs` describes.
It also skipped that meeting if its config had no `archive`, or another cluster's, and so reopened after a mark that the leader had yet to see. It now refuses.

With the main job's mix at 500,000 operations a second, from 128 shards to 200, the service was closed for 0.49, 0.71 and 0.61 s: from the last
`INCR` answered to the first `GET` on the standby. That was on a busy machine, with three workers on each side and the archive in memory.

## Figures

    TMPDIR=/dev/shm python3 scripts/performance archive

The main job at f0b7ac59, with two copies on four nodes and followers, on a 32-vCPU EPYC that also runs the generator. The files and the archive are in
memory. The sides took turns, and each figure is from 8 s.

| | Without | With |
| --- | --- | --- |
| Processor-seconds that the host withheld | 67, 2.3, 2.5 | 31, 2.5, 2.9 |
| Peak, M/s | 6.47, 8.56, 8.40 | 7.41, 8.28, 8.00 |
| Reply p50 at 6M/s, ms | 0.60, 0.42, 0.45 | 0.51, 0.47, 0.44 |
| Reply p99 | 9.2, 1.3, 1.6 | 2.8, 3.0, 1.9 |
| Commit p99 | 70, 44, 53 | 56, 59, 57 |
| Lag at 6M/s, median and most, s | | 0.8 and 1.4 or less |
| Stored at 6M/s, MB/s | | 184, 182, 182 |
| Objects and entries written a second | | 8.9, 8.8, 8.8 |
| Cores of all four archivers at 6M/s, and at the peak | | 0.33 and 0.59 |

In the two quiet pairs the peak is 3% and 5% lower, within the goal of 10%. **Reply p99 was higher in both,** by 1.7 and 0.3 ms, where the goal was no cost. Two
pairs cannot tell that from noise, and it was not traced. The archivers do each second's work in one burst, on a machine with no idle core. The script also ran `tidemark status`
four times a second only on the side with an archive. It now does so on both, and has not been run again on a quiet machine.

The runs were too short for a snapshot, which adds about a seventh. So a day of the main job is about 18 TB in 800,000 writes. The leader also
reads two small objects for each entry, and 600 entries a minute.

With minio behind a proxy, and the mix at 500,000 operations a second, the store was slowed for 15 s (1 MB/s for each connection, and 300 ms for each
answer) and later cut off for 13 s. The lag reached 15 s both times, and was about a second again within 2 s. There was no gap, and the longest commit took 36 ms.

## Tests changed

`every_metric_in_the_alert_rules_is_exported` now gives its cluster an archive, since the lag is exported only with one.

## What is left, in order of worth

1. Trace the cost in reply p99, and try spreading an order's reading over its second.
2. The simulator does not run the writer. Its own model has made-up nodes, and the fault runner covers real ones.
3. Cuts that wait for an absent store are in the leader's memory. If the leader changes meanwhile, those seconds become one step.
4. The log is stored as it is, with its receipts, and is not compressed.
5. An idle shard's snapshot is uploaded again four times in `archive_keep`, and could be listed again instead.
6. A switchover reads the shards one after another, which is a round trip for each.
7. Nothing was measured on Amazon's S3, on real disks, or beyond one machine. At 8,192 busy shards an entry would be about 0.6 MB.
