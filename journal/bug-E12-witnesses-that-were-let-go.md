# E12. In a clean stop, nodes that had been let go were made witnesses again

**How it showed.** An attempt to break the fix of E1 stopped five nodes within 100 ms, while one owner's disk was slow. That owner's last
answers were rolled back. With a damaged disk it was worse: the repair could never commit, so the worker never stopped.

**Cause.** The first nodes to stop were dropped as witnesses, and told that they might exit. Once every node was stopping, the leader
made them all witnesses again, for the sake of the next start. They exited 150 ms later, and took the majority with them.

**Fix.** While any shard is in service, the witnesses change only to a group of which enough nodes stay. The rule needs no memory of who
was let go, so a new leader keeps it too. Taking back the leave to exit was the other choice, but that message could come too late.

**Test.** The simulator's `nodes_that_have_been_let_go_are_not_made_witnesses_again_while_a_shard_is_in_service`, which must fail with the rule switched off.

**Cost.** If the last shard is slow to commit, the nodes that left before it are no longer witnesses, so the next start needs those that stopped last.

**An independent attempt to break it** was by reading, and found nothing in this rule. The count of who stays, which it shares with the other rules of a stop, was wrong for a pair ([E22](bug-E22-stop-beside-a-node-that-may-not-accept-alone.md)).
