# 791. A CI in phases, which judges the machine apart from the product

**The problem.** CI refused three of five submissions, each after the same commit had passed. About 300 cases, the Rust tests and the libraries all ran at once, so a verdict depended on what else ran.
[670](670-cases-on-a-busy-host.md) had answered with excuses inside the cases, which also excused real bugs.

| Option | Outcome |
| --- | --- |
| More excuses, and more tries | Tried in 670. A failure is retried and a pass is not, which is rerunning until it passes |
| A priority for each scene, with no cores of its own | Tried in 490 and 670. Scenes then compete with each other |
| cargo-nextest with a wrapper for the Rust tests | Argued. It would be a second scheduler beside the cases', and neither could fill the other's idle cores |
| `cargo test` fanning each program out over locked cores | Argued. Cargo runs its 69 programs in turn, so each waits for its longest test |
| One scheduler for every real-process test, and a probe on each core | **Built**, in `tests/scenes` |

`cargo test --workspace` still runs, with a runner that leaves the real-process programs to the scheduler. The rules are in [testing](../docs/testing.md#ci). [770](770-two-kinds-of-verdict.md) split the cases' verdicts, and [780](780-ci-checked.md) checked both.

**The probe's limits.** With the guest's 32 cores full, the host withheld 10 to 38% of a core for seconds, and at its worst 91%, with single pauses of up to 485 ms. The kernel's count of stolen time rose and fell with the probe's.
The three failures that we saw in such spells came with 75 to 86% lost, and one of them with no pause over 177 ms. So a pause of 200 ms is not enough as the only sign, and half of two seconds is the second.

**Wrong guesses.**

- That two cores suit every Rust test. They pass there, but the product's defaults follow the cores, so they tested less. The check in 780 found it.
- That the libraries' interpreter would be found on the `PATH`. The shell had remembered the system's.
- That a stale mark should fail the run. Any case on real processes can hold by chance, so it is now only reported.

**Every run so far.** All but the last two ran beside up to nine builds, which take memory and cores in bursts. The load average was 80 to 400.

| What ran | Result |
| --- | --- |
| 636 Rust tests, on 2 cores each | 634 passed. Two got `TRYAGAIN` in a stall of 85%, which the rules did not yet read as late |
| The 12 short fault runs | 11 passed, after 14 void tries. One timed out in a stall, on a binary that did not yet say "all of timing" |
| All cases, on the build from before the day's changes | Three new cases failed without their fixes, as they should. A164 showed a credit without its debit, which `NOSESSION` has since ended. A143 set no scene |
| `values` | 39 cases lacked their libraries, by the slip above, and then held. Two tests found a real regression in `bench-cut`. All others passed |
| `clocks` | 168 of 169 passed, with no void try. E146 found its disks at 8.3 ms before its trigger, where it asks for 8, so it may now try again to set its scene |
| Six timed cases of new fixes, on the build without them | Five failed. The sixth, of E123, guards what held before too |
| `faults` and `alone` | All 41 passed, with no void try |
| Everything, on a clean clone of b3ec717f and a quiet machine | 41 minutes: 4 to build, 18 deterministic, 9 for values, 7 for clocks and 3 for the rest. No try was void. One case failed, of [D179](bug-D179-an-etcd-that-is-slow-at-times-stops-commits.md), by a fault of the product that shows by chance. That bug is open again |
| All but `deterministic`, on a clean clone of 831b3b0a | D191 set no scene. It pauses the source of an import and needs a request to arrive after that, which is a race. It had held three times, and is now listed as one |

**What it costs.** A host that stalls in every try now fails the run, where the old rules passed with no verdict. A stall can still refuse a run through the checks that 780 lists.
