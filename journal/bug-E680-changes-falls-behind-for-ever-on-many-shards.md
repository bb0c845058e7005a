# E680. So does `changes`, on many shards

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** With 512 shards and 100 ms a request, `changes` read at half the speed of the clock.

**Cause.** It made a request for each shard of each cut.

**Fix.** Extents that lie together in an object are read by one request. That serves a standby too.

**Cost.** None.

**Test.** `E680_*.py` in `tests/bugs/cases`.
