# D118. A shard that cannot move is loaded again and again

**Open.** Seed 21085239 shows it on 45eabb9c, with `--mirrors --on-crash rollback`. The cluster is not healthy 10 s after the last fault.

Node 0's syncs had failed, so the leader chose to place its copy of shard 1 elsewhere. The only node without a copy was node 2, which counted as sick.
The shard then alternated between `about to move to node 2` and `loading on node 0`, and its epoch rose from 117 to 335 in 7.5 s. Commits went on.
Given more time, the seed was healthy after 12.5 s and kept every promise.

**Cause.** We infer that one rule of placement begins the move, and another gives the shard back because its target is sick. We did not trace that, or try it on real processes.

**Test.** `a_shard_that_cannot_move_is_not_loaded_again_and_again`, which pins the seed.
