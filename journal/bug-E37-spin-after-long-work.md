# E37. A worker that spins in the kernel, or just after long work, gets three seconds

**Open.** It is what the fix of [E17](bug-E17-spinning-worker.md) left. The contract says half a second. Nothing is lost.

**Cause.** A turn that has announced long work keeps its 3 s, and time in the kernel does not count, since a sound worker waits for memory there.

**What would fix it.** Long work could report its progress as it goes, and page faults could be told from other time in the kernel. Neither was built. E17's own fix had sound workers killed ([E31](bug-E31-tls-handshakes-kill-a-worker.md)), and that is worse than this wait.

**Test.** `a_loop_that_spins_in_the_kernel_is_stuck_as_soon_as_one_that_is_paused` in `crates/server/src/watchdog.rs` is expected to fail.
