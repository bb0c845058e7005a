# Futures that do their own I/O

**The problem.** At 13c9553 the async client served 0.4M operations a second at its default settings, and a lone call took 325 µs, where
the low-level API served 11M. A background thread owned the sockets, so every call crossed to that thread and every reply woke a task from
outside its executor. Against a bare echo, a small tokio program gave under 2M/s with its I/O on outside threads however many it had, 3.3M/s
with the I/O as tasks, and 6M/s or more with I/O on each thread that runs tasks. So tuning could not help.

**The options.** Only the last was built.

1. *A driver task spawned on tokio.* It ties the library to one runtime, and the C library and `block_on` callers would need the old path too.
   It also hangs if the runtime is blocked, or is dropped before the client.
2. *A separate client type for each thread.* Fastest, but a plain program would not use it, and sessions could not move between threads.
3. *One of the waiting futures does the I/O for the others.* It needs nothing from the executor but to be polled, and wakes the others on the
   executor's own thread. One thread remains, for long waits and for any driver that no task has turned for a millisecond.

A quiet client has one driver, and adds more as its rate climbs. Starting with many would give an idle game server a dozen subscriptions,
and a dozen spinning tasks at a modest rate.

**What was tried,** on a 32-vCPU EPYC that also ran the cluster, with `examples/rate.rs`: 4,000 tasks under `#[tokio::main]`, one run of 3 s
each, on d636143 with a temporary patch that read these settings from the environment.

| Change | Calls a second |
| --- | --- |
| None: ten drivers at most | 2.26M |
| Four drivers, with couriers or without | 1.43M, 1.34M |
| The leader turns for up to 20 µs, or 100 µs, within one poll | 2.36M, 2.37M |
| Sixteen drivers and 50 µs; or 32 drivers | 2.53M; 2.52M |
| Spin for 1 ms and not 150 µs | 2.35M |
| Tokio with 12 threads and not 32 | 3.54M |

We kept sixteen drivers and about 20 µs. A lone call took 83 µs at d636143 and 68 µs with the turns inside one poll, against 111 µs for Redis.

**Wrong guesses.** We expected a driver to carry a million calls a second, as a reactor does. Under tokio's work stealing it carries a third of
that, because the tasks that it wakes are taken by other threads and all that they touch changes cores. We also expected the library to be the limit
of a plain program. The last row says that it is more the 32 runtime threads, on a machine where 16 workers already spin.

**Timeouts.** A deadline in the core ends a native session whose command is in doubt. That is too harsh for a slow frame, so such a command now
goes on, the call fails with `TimedOut`, and `resolve` gives the outcome. A command that was never sent fails with `Unavailable`.

**What it costs.** A task that waits keeps its thread busy for up to 150 µs, except on fewer than four cores. While calls are being made, the pool's
thread wakes every millisecond.

**Where it ended, at 577d340.** The plain program makes 2.5M calls a second, and a lone call takes 61 µs. `bench --client async` peaked at 3.1 to 3.9M/s in four runs of builds
along the way, so **both rate targets are missed**. Its profile is flat, at about 3 µs an operation against the reactor's one. Copying the session's state less often and dropping a box
for each future changed nothing that we could measure. A session and its history span eight cache lines, which is where we would look next.
