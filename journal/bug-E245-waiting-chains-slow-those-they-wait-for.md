# E245. Chains that wait behind a write slow the chains that it waits for

**Fixed.** CI found it, as a failure of [E170](bug-E170-write-of-many-keys-starves-beside-chains.md)'s case on a busy machine.

**How it shows.** 512 trades are under way, each on 30 of 512 leaderboards. On one core a trade takes 0.3 s, but a `ZUNIONSTORE` of the boards waits 1.5 to 3 s for them, and may get `INDOUBT` with no fault (P38).

**Cause.** The write is next at every board, so each new chain is turned away, at one of hundreds of keys. Each key has a queue, whose first chain is checked again every 4 ms.
Each such check rehearsed all 30 steps before it looked at the holds. The steps of the chains that had begun waited behind that work.

**Fix.** A shard notes the key at which it turned a chain away. While a write is still next there, it gives the same answer with no rehearsal.
We did not cap the checks of one round instead, since a chain that is next keeps its place only by asking.

| Runs of E170's case, in turns, on a loaded machine | Before | After |
| --- | --- | --- |
| Five on one core: the slowest merge of each | 1.4 to 3.0 s | 0.9 to 1.05 s |
| Four on half a core: merges that timed out | 12 of 12 | 4 of 12 |

**What is left.** The write still waits for every chain that has begun, and the checks still cross the network. So with half a core it can time out.

**Cost.** A chain may wait for a later write that is next at that key, though the two would not conflict.

**Test.** `a_chain_is_rehearsed_only_once_while_a_write_is_next_at_its_key` in `crates/worker/src/tests/holds.rs` counts the rehearsals, with the fix and without.
