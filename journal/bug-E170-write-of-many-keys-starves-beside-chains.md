# E170. A write that names many keys of busy chains starves

**Fixed.** The independent check of the chains' fixes found it on real processes.

**How it shows.** 5,500 trades a second each add to 30 of 512 leaderboards. A `ZUNIONSTORE` of the 512 gets `INDOUBT` after 3 s, with no fault. The fix of A100 brought this.

Promise: P38 and P48.

**Cause.** `Holds::admits` stops at the first held key, so the write is next at only that one. It also gives up its turn at each earlier key, although it is then refused.

**Fix.** A request that must wait is next at all its keys, even the free ones, and keeps those places until all of it may run. A transaction or a script first runs to its end, to show its keys, and is then undone.
So each try of one costs its whole work, and chains that conflict with any of its keys wait behind it. [The options](425-holds-in-a-move-and-waiting-writes.md).

**Tests.** `a_write_that_waits_is_next_at_all_its_keys_until_it_has_run` in `crates/worker/src/tests/holds.rs`, and `E170_a_write_of_many_keys_starves_beside_busy_chains.py` in `tests/bugs/cases`.
