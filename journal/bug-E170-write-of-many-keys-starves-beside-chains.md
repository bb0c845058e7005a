# E170. A write that names many keys of busy chains starves

**Open.** The independent check of the chains' fixes found it on real processes.

**How it shows.** 5,500 trades a second each add to 30 of 512 leaderboards. A `ZUNIONSTORE` of the 512 gets `INDOUBT` after 3 s, with no fault. The fix of A100 brought this.

Promise: P38 and P48.

**Cause.** `Holds::admits` stops at the first held key, so the write is next at only that one. It also gives up its turn at each earlier key, although it is then refused.

**Test.** `E170_a_write_of_many_keys_starves_beside_busy_chains.py` in `tests/bugs/cases`.
