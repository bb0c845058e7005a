# D118. A shard that cannot move is loaded again and again

**Fixed.** The simulator's seed 21085239 showed it on 45eabb9c, with `--mirrors --on-crash rollback`.

**How it shows.** Node 0's syncs had failed, so the leader chose to place its copy of shard 1 elsewhere. The only node without a copy was node 2, which counted as sick.
The shard then alternated between `about to move to node 2` and `loading on node 0`, and its epoch rose from 117 to 335 in 7.5 s. Commits went on.

**Cause.** `plan_escape` sent the shard to the copy whose node owned least, and a sick machine owns nothing. `review_loading` then took it from the sick machine and gave it back.

**Fix.** A shard leaves a bad disk only for a machine that is well.

**Test.** `a_shard_that_cannot_move_is_not_loaded_again_and_again`. It pinned the seed, which any change to the messages shifts. It is now a story, which fails with the old choice planted.
