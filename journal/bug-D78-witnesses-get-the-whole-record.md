# D78. The witnesses are sent the whole record

**Fixed** by [entry 245](245-the-leaders-work-follows-change.md). With 8,192 shards the leader's machine sends 136 Mbit/s, where 253b789 sent 22. In the leader's tests with 1,000 workers, the witnesses take up to 2.4 MB in a tenth of a second,
which puts [two tests](112-tests-that-were-replaced.md) past the limits that they had.

**Cause.** Since [A1](bug-A1-old-disk-votes.md), up to nine witnesses keep the record. An entry that has changed at all is sent whole, and the leader's allowance for the layout does not count those bytes.

**Options.** Taking the witnesses' share out of that allowance would slow every large change of layout, and leave the traffic of commits as it is. The fix is to send them only what changed. The second was built.

**Test.** `what_the_witnesses_are_sent_fits_within_a_turns_limits_too` failed until then.
