# E36. A worker that took over 15 leases to be reaped cost a rollback

**How it showed.** It is what the fix of [E24](bug-E24-large-worker-is-slow-to-reap.md) left. In the simulator, a dead worker whose memory took 13 s to free was given up on, although its tail was whole.
That takes a worker of some 30 to 70 GB in small pages, or a starved one. A real worker of 3 GiB, at the lowest priority beside a busy loop on one core, took 40 s and cost a rollback.

The author of this fix found a sibling in the simulator. If two workers that kept a shard's other copies were being freed, that shard was evicted as stalled after 4 s, or its tail was abandoned after 3 s.

**Cause.** The supervisor's signs of life in the worker's name were good for as long as a worker's own, which is 15 leases. The limits on a stalled shard did not look at them.

**Fix.** The supervisor's lifeline says `Freeing` whenever the kernel has made progress on a dead worker, and the 15 leases count from the last of those. For as long, no other node's shard with a copy in that worker is evicted or abandoned.

The kernel does not show how much is left to free. So progress is processor time that the dead process has used, up to a second and one more for each GiB that it held. Those 3 GiB took 0.4 s, a tenth of what is allowed.
A starved process is thus waited for as long as it gets a hundredth of a second in each 15 leases. One that spins in the kernel uses up its allowance, one that is never run makes no progress, and one that sleeps there is not spoken for, as before.
A supervisor that is itself stuck reports no progress either.

**Tests.** In `crates/verify/src/sim/tests/dying_workers.rs`, `a_worker_whose_memory_takes_over_fifteen_leases_to_free_is_replaced_with_no_rollback` failed before the fix. Its simulated supervisor now reports progress too.
The two stories that end in `keep_its_copies_are_being_freed` show the sibling, whose cases failed without that part of the fix. Two more cover relays, a new leader, and freeing that hangs. The allowance has a test in `watchdog.rs`.
None of them runs the supervisor's own loop. By hand, the real worker above took 41 s with no rollback, and 42 s with three nodes and relays. A real process that spins in its exit was not tried.

**Cost.** A new message, and one read of `/proc` a second for each worker. Commits wait for the whole of the freeing, even where two copies could have failed over with a rollback.
Behind a process that spins in its exit, they wait for its allowance and then 15 leases: about 75 s for 64 GiB on an idle core, where it was 10 s. A disk that does stall is evicted up to 15 leases later if another copy's worker has just been freed.

**An independent attempt.** A check starved real workers of 0.7 to 1.2 GB for 16 to 20 s under load, with relays, with one copy, two at once and beside a killed leader. None of 12 runs had a rollback.
A clean stop during the freeing, and a new leader that had not heard of it, still cost one. Those are fixed as [E48](bug-E48-stop-while-a-worker-is-freed.md) and [E47](bug-E47-new-leader-evicts-for-dead-keepers.md).
