# E683. `changes` holds a renamed board ten times in memory

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** `changes` took 750 MiB for a renamed board of 73 MiB.

**Cause.** Lines were sent only after each block.

**Fix.** They are sent whenever they come to 1 MiB.

**Cost.** None.

**Test.** `E683_*.py` in `tests/bugs/cases`.
