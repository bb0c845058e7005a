# E668. `restart` never begins on a standby

**Fixed.** An independent tester who followed other systems' public reports found it on dc9f5496.

**How it showed.** `restart` never began on a standby.

**Cause.** It waited for a health that a closed cluster never has.

**Fix.** Being a standby counts as no fault there.

**Cost.** None.

**Test.** `E668_*.py` in `tests/bugs/cases`.
