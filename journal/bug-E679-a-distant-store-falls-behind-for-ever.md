# E679. At half a second a request, the archive falls behind for ever

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** At half a second a request, the archive fell behind for ever, even when idle.

**Cause.** Each entry took three requests in turn, and stood for one cut.

**Fix.** It takes two, and stands for as many cuts as its append takes time for.

**Cost.** Cuts are further apart on such a store.

**Test.** `appends_that_are_slow_each_stand_for_several_cuts` in `crates/archive/src/writer/tests.rs`.
