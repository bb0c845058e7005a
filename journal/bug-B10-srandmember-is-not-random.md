# B10. `SRANDMEMBER` gives one member in 85% of draws

**How it showed.** After most of a large set was removed in the order of a scan, one of the 1,500 members that were left came up nearly every time.

**Cause.** After 64 misses, `Table::sample` took the next item after a random point, which was nearly always the first behind the empty segments.
Its tries also favoured the members of small segments.

**Fix.** A try picks any segment, and any slot up to the width of the widest, so every item is as likely. After as many tries as would pay for it, the sample
counts through the segments to a random rank. Both ways are uniform, and writes keep no further counts. `HRANDFIELD`, `SPOP` and `RANDOMKEY` share it.

**Test.** `every_member_of_a_scanned_out_set_is_as_likely_to_be_drawn` in `store/src/tests/shrinking.rs`.

**Cost.** A draw from a table that was once far larger takes time in proportion to its segments, and pays for that. See D7a.

**An independent attempt to break it.** It drew 200,000 times from a set that had shrunk from 60,000 members to 4,000. Chi-squared was 1.00 for each degree of freedom.
