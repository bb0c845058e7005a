# E718. A switchover of thousands of shards closes the service for minutes

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** A switchover of 4,096 shards closed the service for 14 to 19 s, and one of 8,192 for over 120 s.

**Cause.** It made a round trip to each shard in turn.

**Fix.** It asks all shards at once. The case now takes 0.8 s.

**Cost.** None.

**Test.** `E718_*.py` in `tests/bugs/cases`.
