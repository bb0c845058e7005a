# 490. The fault runs on a busy machine

**The problem.** Once CI's checks ran side by side, `.ci/chaos` failed. Its run with seed 4 flagged chains that took over a second with no fault, in three of five runs at a load average of 50 to 80.

**The wrong guess.** Chains now wait for each other's holds, so we suspected those. The same run, with 3dcb6e1e and with b27e8722 at once, at a load average of about 120 on 23 cores:

| Build | Priority | Chains' median | Their slowest | Verdict |
| --- | --- | --- | --- | --- |
| 3dcb6e1e | ordinary | 4.5 s | 10.5 s | fails |
| b27e8722 | ordinary | 1.3 s | 10.8 s | fails |
| 3dcb6e1e | `nice -15` | 87 ms | 0.57 s | passes |
| b27e8722 | `nice -15` | 86 ms | 0.72 s | passes |

Each is one run, measured from its sixth second to its twelfth. So the run was starved, and the product is no slower.

**The choice.** No limit, seed or workload changed. Each run has a network of its own and a higher priority, and all nine go at once, before CI's other timed checks. They passed at that load.
The checker could have excused a timeout whenever the machine was busy. That would also have excused a real stall.

## A pooled connection that died silently

The run with zones once flagged a token's request that failed in 74 µs, six seconds after a zone had got its power back. We infer that it used an idle connection from before the power loss, which no FIN had closed.
The tokens' pool now replaces a connection that has been idle for four seconds. It already passed over any that the server had closed, so it misses only a reset that comes with the first request after such a pause. [An independent check](611-tests-that-are-gone.md) found that it hides no bug.

**The short runs in `crates/cli/tests/chaos.rs`** later failed in the same way beside other checks, within their first two seconds. In a small trial, 2 of 16 runs failed at the usual priority and none of 10 at the high one.
They now have that too. That does not prove the cause: a slow first request in the product would look the same.
