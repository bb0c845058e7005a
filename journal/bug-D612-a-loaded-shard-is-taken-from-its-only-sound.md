# D612. A shard that is in memory is taken from its only sound copy, for 14 s

**Fixed.** An independent tester of failovers found it in 0.4.0.

**How it showed.** With one disk hung and one machine lost, a shard that was in memory on its third copy took no write for 14 s.

**Cause.** The hung copy counted as one that was left, so no other was added. The load was then called slow, and given to the hung disk.

**Fix.** A copy on a failing disk or behind a broken path counts as lost when the rest are too few. A shard that is in memory is not given to a copy that is empty or could not serve it.

**Cost.** None.

**Test.** Its case in `tests/bugs/cases`.
