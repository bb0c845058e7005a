# 305. One wait for a lost leader

**Problem ([E74](bug-E74-lost-leader-costs-two-waits.md)).** A standby waited about 500 ms, claimed, and then waited out a lease of 675 ms. The store cannot show that no lease was granted meanwhile, since it may be old or split.

| Option | Verdict |
| --- | --- |
| Each witness says by its clock how long ago it was last asked | Argued. A jump of that clock would end a lease early |
| It gives a count of questions, and the standby times how long that stays the same | Argued. The standby can begin only once it suspects the leader, 200 ms late, and it needs a new round of questions |
| **It adds up the steps between its own ticks, and leaves out the longest** | Chosen. One jump adds nothing, and each further one at most 100 ms. It rides on the promise |

`witnesses/lull.rs` has the rule and why it holds. It was argued, and not searched by a model. If too few workers have spoken when the claim ends, the leases run from the claim, as before.

**Tests.** The story of E74 passes with its limits as they were: the fence comes within 900 ms in each of 40 runs, where it took up to 1.3 s. Its twin, which checked less, is gone.
A new story jumps every witness's clock while nobody leads, and catches a planted witness that forgets its last question.

**Measured** on five idle nodes of four workers, as processes beside etcd. The leader's machine was killed four times in each build. Its shards served again after 1.16 to 1.21 s before, and 0.72 to 0.75 s now.
