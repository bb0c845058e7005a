# 670. The cases on a machine whose host is busy

**The problem.** CI failed on a commit that had passed twice elsewhere, in the cases of D176, E138 and E177. For some minutes its cases took 10 to 20 times as long as usual.

**The wrong guess.** We had tried them at load averages of up to 500, and thought that enough. But each case has a session of its own, and the kernel shares time by session, so other work hardly slowed them.
So CI's virtual machine was probably short of time on its host, while the simulator kept all 32 cores busy at an idle priority that no host can see. We have no figures from that host.

**What changed.**

- The simulator now runs beside the builds, and the real clusters after it. No check, seed or limit changed.
- The short fault runs' high priority counted only within their session, so it had done little. Each now has its own.
- D176's failure was a bug, [D201](bug-D201-pauses-mislead-a-leader-about-lost-packets.md). E177's was [E203](bug-E203-large-writes-time-out-where-processors-are-short.md), which is open.
- E138's case gave an import 120 s. It now fails if the import reads nothing for that long, or reads everything four times. A timeout of the target gives no verdict. An independent check saw it fail on 0.2.0.
- `cases.toml` lacked the times of about 50 cases, so they were stopped after four minutes. B89's time is raised from 520 s to 900.

**A better trial.** A real-time process on each core took 80% of it, in bursts of up to half a second. Of 382 cases, two failed, and three more could not set their scenes in three tries or six.

| Case | Now |
| --- | --- |
| D106's hot shard, D203 | A failure gives no verdict if the machines that should be sound were measurably held up, as in E144 |
| A135, D129, D193 | A scene that fails for want of speed says so |

**What it costs.** On a busy machine these cases, and those that D201 and E203 name, can excuse a real regression. Independent readings of the latter found them less strict for that reason.
On a quiet machine a case that never gives a verdict still fails.

**The independent checks.** None found a changed case quite as strict on a busy machine.

| Cases | Finding |
| --- | --- |
| D106, D203 | One thread's wait of 0.6 s in 9.6 s excuses a failure. D203's still fails without its fix |
| A135, D129, D193 | The test for the bug is the same. A failed scene is excused with no stall measured |
| E144, E145 | The same excuse as D106's. It hid E145 on 0.2.0 in one run of two |
| A162, D198, D199 | Late errors no longer count. All three still fail without their fixes |

The changes to the cases of A164, A165, B152 and B144 to B146 had no independent check. The first three were seen to fail without their fixes.
