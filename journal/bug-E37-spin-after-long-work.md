# E37. A worker that spins in the kernel, or just after long work, gets three seconds

**Open.** It is what the fix of [E17](bug-E17-spinning-worker.md) left. The contract says half a second. Nothing is lost.

**Cause.** A turn that has announced long work keeps its 3 s, and time in the kernel does not count, since a sound worker waits for memory there.

**An attempt that failed.** A build counted time in the kernel as spinning whenever the thread had finished no page fault since the last check. It was run on real workers, on a loaded machine, and was not kept.

| Case | As it is | That build |
| --- | --- | --- |
| The event loop calls `getrandom` without end | Killed after 3.15 s of processor time | Killed after 0.70 s |
| A sound worker with 9,100 subscribed clients | Not run | Lives. Up to 0.09 s counted against a turn, of the 0.5 s allowed |
| 5,300 clients, and 10,000 firewall rules for each packet to pass | Lives | Lives, with up to 0.38 s |
| 20,000 rules, which we chose to find the limit | Lives, with 5,200 clients | **Killed**, with 6,600 clients |

The sound worker's turn was all in the kernel and had no fault, so `/proc` showed the same for it as for the spin. E17's own fix had sound workers killed ([E31](bug-E31-tls-handshakes-kill-a-worker.md)), and that is worse than this wait.

**Argued only.** Each write to a socket could be announced as work. But what it costs depends on the host, and other sound work looks the same: one page fault that compacts memory, or the allocator giving gigabytes back.
For a spin just after long work, that work could report its progress as it goes. A table that grows and a large allocation have no place to report from, so the turn would need an allowance in proportion to a rough guess. Neither was built.

**Looked at again** with [852](852-what-a-short-lease-shortens.md), and left. The failed attempt shows that nothing which the supervisor can read tells this spin from a sound worker's long turn in the kernel, so any shorter limit takes slowness for death.
With mirrors, the other shards commit meanwhile.

**Test.** `a_loop_that_spins_in_the_kernel_is_stuck_as_soon_as_one_that_is_paused` in `crates/server/src/watchdog.rs` is expected to fail.

**What to do.** Retry what times out.
