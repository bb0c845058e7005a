# What counts as stuck

**The problem.** Once killing a worker loses nothing, a paused or hung one should be killed soon, since every commit waits for it. The contract says
half a second. But the longest permitted command took 570 ms on a loaded machine, an undo can take longer, and a starved worker that is killed
must reload, which starves it further.

| Option | Verdict |
| --- | --- |
| Kill after 500 ms of silence | Argued only. It kills long commands, and their clients send them again |
| The worker says when it is in a long command | Argued only. Any request may turn out long, so the flag would cover the code that is likeliest to hang |
| Ask the kernel what the silent thread is doing | Chosen. It costs the worker nothing, and the supervisor one read of `/proc` for each 100 ms of silence |

Stopped means stuck. Asleep means stuck only if no other thread is running or in the kernel, since that one may hold a lock and be short of a processor.
Runnable is never stuck by the clock, but only after 3 s of processor time in one turn. So a loop that spins is killed after 3 s and not after half
a second: nothing outside it can tell it from a long command. [E17](bug-E17-spinning-worker.md) later had the worker say when its counted work is large, which is true of few turns.

**What failed.** The fault runner holds an event loop with `ptrace`. The supervisor killed that worker as it should, and then started no other:
a traced process cannot be reaped by its parent until its tracer has waited for it. The coordinator gave up after two seconds and rolled back, and the
node stayed down. A debugger would do the same. The rule was "read the tail only once its writer is reaped", but all that is needed is that no thread of it can run
again. The supervisor now goes by that, and reaps it later.

**The supervisor's lifeline.** A worker that is alone on its node was given up on after one lease, 675 ms, which is about when its supervisor kills it.
So the supervisor runs the same lifeline as a worker, under a name that no worker has, and its node's workers then get 3 s. That adds one sign of
life for each node. The price is that a worker which cannot start again, as when its disk is gone, holds up commits for 3 s before the rollback.
