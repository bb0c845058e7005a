# 612. A case measures the stall that excuses it

**The problem.** Cases E150, E151, E152 and E160 gave no verdict if the leader logged that a survivor was late. A bug that stalls a flush logs the same ([530](530-changed-tests-judged.md)).
In E151 and E160, such a line in a later trial also threw away a loss in an earlier one.

| Evidence of a stall | Verdict |
| --- | --- |
| The case's own sleep overruns | Argued. It misses a worker that is starved while the case is not |
| A survivor answers `PING` late | Argued. A bug can cause that too |
| The kernel's count of the time that each thread waited for a processor | Chosen, with the sampler's own overruns. A thread that hangs or spins adds nothing to it, unless the processors are full |

A loss is now excused only by a line of that trial, together with a thread that waited for half of the limit concerned: 0.3 s of the lease, or 1 s of the flush's 2 s. The first loss ends the case.
On a very busy machine some thread often waits that long, so the cases are stricter mainly on a machine that could have kept up.
E160 still leaves a loss with no offer to the other three.
