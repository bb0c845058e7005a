# D68. A second machine took a node's id by reaching a new leader first

**Found by** the independent check of the fix for [D51](bug-D51-second-machine-at-one-address.md), and shown again on real processes.

**How it showed.** A second machine ran as node 2 at the same address, and was being turned away. The coordinator restarted while the first machine was stopped for 2.5 s. The second got the id, and the first stayed refused.
With one copy its shards were out of service until the second was stopped. No confirmed write was lost. That breaks P20.

**Cause.** Only the leader knew which run it had turned away, and a new leader did not.

**Fix.** A supervisor tells a worker if its predecessor was refused as `already running`, and the join says so. A leader that has not heard from that node holds such a join back for its first five seconds (`is_too_early` in `leader/admission.rs`).

**What failed.** The first attempt held back every empty machine for those five seconds. That delayed the refill of a lost disk, and simulator seed 1000307 failed for lack of progress.

**Test.** `a_machine_that_was_turned_away_does_not_take_the_id_by_reaching_a_new_leader_first` in `leader/tests.rs`. It fails without the rule.

**Cost.** The join has a new field, within protocol 9. A replacement that was started too soon may wait for five seconds again after a change of leader.

**What is left.** A machine that starts while the first is away, and has never been refused, gets the id. So does any after five seconds of silence. That is how a dead machine is replaced.
