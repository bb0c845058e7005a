# Proof before deleting

## The problem

A worker deleted its copy of a shard when the view said `Serving` and did not list its node. But the view is what the store last
recorded. After a crash it says `Serving` of every shard whose node has not come back yet. So the first node to start with a
neighbour's disk deleted the only copy of that neighbour's shards ([journal 63](63-whose-disk.md) has the figures).

## The options, all argued

| Option | Why not, or why |
| --- | --- |
| Rely on the label alone | Directories of 13c9553 have none, and one check is too few for something that cannot be undone |
| Rename to a trash directory, and delete a day later | A full disk is one reason why a copy moves, so the space is needed now. And it only postpones the question |
| Record in the store which copies were retired | A change of format, and that word too grows old |
| Ask the leader, which answers if it heard from the owner within a lease | A disk can be swapped within a lease, and safety would rest on a clock |
| **Ask the leader, which answers from what the owner said after seeing the asker's revision** | Fresh by cause and effect. One small message a second from a worker that has something to delete, and none otherwise |

The simulator passes every disk on to another node and starts the nodes one by one. With the old rule planted, that story loses data
with one copy and with two. With the new rule 150 seeds of each were clean. In 3,000 random seeds, 754 still discarded a copy and
1,056 collected a dead worker's spool, so the rule does not simply stop all deleting.

## Every place that deletes or overwrites

Everything in a node's directory also goes through the check of its label and lock.

| What | Where | Its proof |
| --- | --- | --- |
| A copy that has moved away | `worker/copies/discarding.rs`, `leader/deletion.rs` | **Changed.** The owner is up, and has said, after seeing the revision at which this worker began to ask, that the full number of other nodes can recover the committed position. Those are up, and are the processes that it spoke of. Every shard has been served since this worker started, and the copy has not been wanted again meanwhile |
| A dead worker's spool | `spool/shelf.rs`, `collect` | **Changed.** No marker on this disk names it, as listed just before. That every shard serves was taken from the view, and now needs each owner's fresh word too. That its writer is dead was assumed from its port, and now follows from the lock |
| This worker's old spool files | `tidy_own` | Every block in them has been synced in its shard's segment |
| A spool's marker | `replica/spooling.rs` | The blocks that it stood for have been synced in a segment. For a spool that cannot be read, this copy recovers the committed position without it |
| Segments and snapshots after a compaction | `Directory::prune` | This directory holds a whole, synced snapshot and the blocks that lead from it to a committed position. The file is not on that route and reaches no further. A fresh listing matches the index |
| A file with nothing intact in it | `Directory::sweep` | It has been read through, and holds no block and no whole snapshot. An owner has loaded the shard. A file that could not be read is kept, and so is another cluster's |
| A snapshot or refill that did not end | `abandon_snapshot` | This process made those files, and no owner has counted on them. The files from before the refill stay |
| A new file whose first write failed | `give_up`, `Spool::append` | Nothing in it was ever acknowledged |
| The embedded store's old file | `store/embedded.rs`, `rewrite` | Its contents were read and verified, and are synced in the file that is renamed over it |
| Old generations and history in etcd | `store/etcd` | The same transaction points the head at the new generation. History is never read |
| A recovery cut | `forget_old_recoveries` | Older than any session that could ask, by a clock that has been steady |
| Keys, by `restore` | `backup/target.rs`, `claim` | The store says that they are an unfinished restore's, and the cluster has been closed since it was empty |
| A backup's files, when it starts again | `backup/files.rs` | The directory was empty, and this run made its first file. A finished backup is never touched |
| `cluster.toml` and `seeds`, by `up` | `node/local.rs` | Rewritten under the directory's lock. The first is removed only by the run that made it. Neither holds data |
| A node's mark | `worker/witness.rs` | It is overwritten only by one that the witness accepts, and never on a disk that the coordinator would refuse |
| The log before last | `node/scribe.rs` | None is needed |

A new snapshot is synced but not read back before older files are pruned. That rests on the assumption that a disk keeps what it has
synced, as a commit does.

**Later.** The story of disks that change places failed now and then, in 4 of 240 seeds on eight nodes, and for a while it ran with no expiring keys. The story
was wrong. A shard that the wrong disks can serve commits on them, if only an expiry, and the story then took those disks away from it. Keys expire in it again.
If only such shards cannot be loaded afterwards, their files are copied back from the disks that served them, and then every check must pass as before. Those
four seeds do, so nothing had been deleted. The planted bug is still caught.
