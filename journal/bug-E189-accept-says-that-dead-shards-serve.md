# E189. `accept lost-shards` says that a dead node's shards serve

An independent check gave the lead.

**How it showed.** One of three machines with one copy was killed, and `tidemark accept lost-shards` was run at once. It waited for a minute, and failed with `the shards serve, but may lack scripts and functions`, in 3 of 3 runs. Two shards did not serve. No data was changed.

**Cause.** With no shard lost, the command shares the scripts and functions among those that serve. A dead worker's shards are in service on record until the rollback, so it asked those too. The error's words were written for another caller.

**Fix.** The command counts a shard as serving only if its worker is up, and the error no longer says that any serves. A node that dies in silence, or while the command runs, can still make it wait for that minute.

**Test.** `E189_accept_lost_shards_says_that_a_dead_nodes_shards_serve.py` in `tests/bugs/cases`.
