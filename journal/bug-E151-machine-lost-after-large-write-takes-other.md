# E151. Losing a node just after a large write rolls back other machines' work

The independent check of the commit protocol found it on 3dcb6e1e.

**How it shows.** P88, P89: a lost machine costs a session at most its last requests, all on that machine, and the other machines lose nothing.

Three machines have 1 Gbit/s links. A 12 MB value is written on X, and committed. Some players then debit on X and credit on C, and X's machine is killed. Its mirror lives, and so do two copies of every shard. Yet each player loses both operations, and so does a bystander who only used C.

**Cause.** A write of over 4 MiB ends the stream (worker/src/mirrors/stream.rs, `MAX_PIECE_BYTES`), and the next one begins at the owner's tip (mirrors/feeder.rs, `begin_streams`). It is recorded, and acknowledges, once any two copies have that, one of which is the owner's. The third lacks the base, so it refuses the mirror's blocks (log/src/replica/beside.rs), and the offer never gets two holders. A change of mirror does the same, if a copy lags then.

**Fix.** An owner does not ask to record a stream while a copy on another machine is still on its way to the stream's base. The earlier stream stays on record, and its offer needs no copy, since it is committed. A mirror also keeps all that its owner keeps for a live copy, where it kept 4 MiB. See [451](451-keeping-a-failure-local.md).

**Cost.** After a change of stream, that shard's sessions wait for commits until its slowest copy has caught up, or has made no progress for a lease.

**Test.** `a_machine_that_is_lost_while_a_copy_lacks_a_large_write_costs_only_its_own_work` in `crates/verify/src/sim/tests/mirrors/locality.rs`. On real processes: `E151_a_machine_lost_after_a_large_write_takes_other_machines_work.py` in `tests/bugs/cases`.
