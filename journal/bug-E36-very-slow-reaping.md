# E36. A worker that takes over 15 leases to be reaped costs a rollback

**Open.** It is what the fix of [E24](bug-E24-large-worker-is-slow-to-reap.md) left.

**How it shows.** In the simulator, a dead worker whose memory takes 13 s to free is given up on, although its tail is whole. By E24's figures that takes a worker of some 30 to 70 GB in small pages.

**Cause.** The supervisor's signs of life in the worker's name are good for as long as a worker's own, which is 15 leases.

**What would fix it.** A sign of its own for a worker that is being freed, with no limit. Every commit would then wait for as long as that takes, where two copies could fail over. It was not built.

**Test.** `a_worker_whose_memory_takes_over_fifteen_leases_to_free_is_replaced_with_no_rollback` in `crates/verify/src/sim/tests/dying_workers.rs` is expected to fail.
