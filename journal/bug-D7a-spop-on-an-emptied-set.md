# D7a. `SPOP` on a mostly emptied set holds a worker for seconds

**How it showed.** `SPOP key 1900`, on the last 12,000 of 10 million members, got its worker killed as stuck.

**Cause.** Each draw walked thousands of empty segments, was priced by the table's average, and mostly gave a member that had been drawn already (B10).

**Fix.** Draws are uniform, and each try is paid for. A command lists the set instead when that is cheaper than its draws. `SCAN`, `HSCAN`, `SSCAN`, `ZSCAN` and
`SINTERCARD … LIMIT` passed the same empty segments unpaid, which a transaction could repeat, so they now pay for each.

**Tests.** `many_draws_from_a_scanned_out_set_cost_no_more_than_listing_it` and `passing_the_empty_segments_of_a_scanned_out_set_is_paid_for`, in
`store/src/tests/shrinking.rs`.

**Cost.** None for a table that has not shrunk.

**An independent attempt to break it.** By reading, every try and every empty segment of a scan is counted, and it found no other caller of the sample.
