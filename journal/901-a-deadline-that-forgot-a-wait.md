# 901. A deadline that forgot a wait

**Problem.** Seed 2483 of the simulator was not healthy ten seconds after its faults. Workers had stopped with no leader, and one machine never came back.
The next leader gives every node ten seconds to bring its saved reports, [as the guide says](../docs/operations.md). That wait is older than this round, and no seed had met it together with a lost machine.

**Options.** A shorter wait would lose answered work whenever a machine boots slowly. So the test was wrong: two spans of ten seconds cannot end together if one begins later.

**Tests changed.** `await_health` allows its ten seconds once more, but only if a machine is lost for good and the leader is seen to be in that very wait when the first ten are up. No seed or workload changed.

**Left.** Meanwhile `status` says that every worker is down, and does not name the node that is awaited. [It now does](973-three-misleading-reports.md).

## Read by someone else

They found this change sound, and read the round's other changed tests too. These have [since been tightened](941-three-checks-made-stricter.md):

- The checker excuses any stray `OOM` of a repeated name (`checker/sessions.rs`), even one that was sent after the outcome.
- The story of a disk that stays full takes one healthy sample in six, so a cluster that flaps would pass.
- Seeds 34402 and 1000097 do not assert their scenes, and `--chains` now tells other stories.

They also argued that a paused gateway gives an unread `CHAIN ONCE` a fresh deadline, so that it can run after its name has expired if its client is still connected. The contract claimed more, and now says so.
A gateway that noticed its own pause could refuse such an order. That is now [B520](bug-B520-held-up-order-runs-twice.md)'s fix.
