# E17. A worker that spins is killed after three seconds, where the contract says half a second

**Open.**

**How it shows.** Only by reading, and in a unit test. Every commit would wait for those three seconds. Nothing is lost.

**Cause.** The supervisor [cannot tell](101-what-counts-as-stuck.md) a loop that spins from a long command, so it allows 3 s of processor time in one turn.

**What would fix it.** The worker could show its count of work in shared memory, which a long command raises and a spin does not. It was not built. A lower limit alone
would kill workers in permitted commands.

**Test.** `a_loop_that_spins_is_stuck_as_soon_as_one_that_is_paused` in `crates/server/src/watchdog.rs` is expected to fail. It gives the rule a reading, and runs no process.
