# The worker's components

This was written for e20c5aa. [Journal 207](207-merging-the-worker.md) says which parts of it are in the product.

**The problem.** `Worker` had 29 fields and an `impl` in eleven files, so any of those files could change any field. Two wake-up times were
assigned by hand in six of them, and two more were kept by components and gathered in `next_deadline`. `shard.rs` had 684 lines.

**Options.** Each component could be given exactly what it needs, as arguments. But nearly every method needs the view, the shards, and two or three ways
out, so most would take six or seven. Components could return lists of actions, as a pure core does, which allocates on the path of every block and
adds an enum that mirrors the calls. We chose one `Context`, which holds what all of them share: the view, the shards, the links, the disk's queue and the timers.
Each component owns the rest of its state and cannot reach another's. What involves two of them is in `lib.rs`, in the order in which it happens.
The cost is that the context is wide: any component may still touch any shard.

**Timers.** `dpr::Timers<K>` holds one deadline for each value of an enum. `tick` takes those that are due, and `next_deadline` is the soonest, so no
component can set a time that the event loop does not know of. It is a short vector, searched in order. The hot path sets a timer only for a version's first request.

**The log's cycle.** The shared log called into `Replica` to stage blocks, and a replica read the shared log's files. Now the shared log only writes
records, and `Replica::run_staged` does the staging. `Appender` is a module below both.

**That nothing changed.** The simulator is deterministic, and one different draw or message changes all that follows. `tidemark sim --seeds 200` printed the
same 7,167 faults, 216 rollbacks and 353,090 operations before and after the split (b380408). The timers for scrubs and tidying moved into the table
later, which does change when they fire, by up to 100 ms. The split was not timed apart from other changes.

**It is not smaller.** The crate grew by 344 lines: the imports and opening comments of the new files, the context's constructor, and an
argument on most methods. Little in the worker was duplicated, so there was little to delete.
