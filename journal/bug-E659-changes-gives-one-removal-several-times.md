# E659. `changes` gives one removal several times

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** An expired field got an `hdel` for each time that a command named it. A small hash that was renamed over a key gave two `del`s.

**Cause.** Repeated names were logged, and a value that is logged whole begins with a deletion.

**Fix.** Repeated names are dropped, and so is a `del` of a key that one of the last two lines has deleted.

**Cost.** None.

**Test.** `E659_*.py` in `tests/bugs/cases`.
