# 901. A deadline that forgot a wait

**Problem.** Seed 2483 of the simulator was not healthy ten seconds after its faults. Workers had stopped with no leader, and one machine never came back.
The next leader gives every node ten seconds to bring its saved reports, [as the guide says](../docs/operations.md). That wait is older than this round, and no seed had met it together with a lost machine.

**Options.** A shorter wait would lose answered work whenever a machine boots slowly. So the test was wrong: two spans of ten seconds cannot end together if one begins later.

**Tests changed.** `await_health` allows its ten seconds once more, but only if a machine is lost for good and the leader is seen to be in that very wait when the first ten are up. No seed or workload changed.

**Left.** Meanwhile `status` says that every worker is down, and does not name the node that is awaited.
