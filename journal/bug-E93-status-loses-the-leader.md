# E93. `status` loses the leader while zones are added

**Fixed.**

**How it showed.** Six running nodes were given zones, and restarted in turn as the manual says. Node 0 handed the lead to node 1, and `status` then said only `this coordinator is a standby`.
The cluster served, but an operator who waits for `healthy` before the next node would wait for ever.

**Cause.** Zones change which nodes run a coordinator by default, here from 0, 1 and 2 to 0, 2 and 4. Workers learn of a coordinator that their config lacks, but the operator's commands and the supervisors did not.

**Fix.** They ask a coordinator that refuses for its colleagues, and then ask those too. It is a question of its own, so that the simulator's messages stay as they were.

**Test.** `zones_are_given_to_a_running_cluster_whose_leader_they_leave_without_a_coordinator`, in `crates/cli/tests/procedures.rs`.
