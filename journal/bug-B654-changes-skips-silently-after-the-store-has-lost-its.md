# B654. `changes --after` skips changes once the store has lost its newest cuts

**Fixed.** An independent tester of the archive found it on dc9f5496.

**How it showed.** The store went back to a snapshot. `changes --after` missed 29 of 160 sales, and exited with 0.

**Cause.** The numbers of the lost cuts were used again.

**Fix.** Every node remembers the highest number that the index has had, and a leader fills the lost numbers with gaps. [Journal 1043](1043-numbers-and-times-of-cuts.md) has the design.

**Cost.** One append for each lost entry, before the archive goes on.

**Test.** `no_number_is_used_for_a_second_cut_by_this_leader_or_the_next` in `crates/archive/src/writer/tests.rs`.
