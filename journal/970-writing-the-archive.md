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
- **Giving up a shard raises no version,** so "announced" could not be told by progress alone. The sampler looks at its epoch.

## Switchover

It closes the old cluster as a restore does, under an id of a reserved form, so no stored format changed. The leader records another
reserved id when it sees the mark, and nothing reopens that.

## Tests changed

`every_metric_in_the_alert_rules_is_exported` now gives its cluster an archive, since the lag is exported only with one.

## What is left, in order of worth

1. The simulator does not run the writer. Its own model has made-up nodes, and the fault runner covers real ones.
2. Cuts that wait for an absent store are in the leader's memory. If the leader changes meanwhile, those seconds become one step.
3. The log is stored as it is, with its receipts, and is not compressed.
4. An idle shard's snapshot is uploaded again four times in `archive_keep`, and could be listed again instead.
5. A switchover reads the shards one after another, which is a round trip for each.
6. Nothing was measured on Amazon's S3, on real disks, or beyond one machine. At 8,192 busy shards an entry would be about 0.6 MB.
