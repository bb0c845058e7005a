# B25. A live token is refused after 1,024 changes of leader

**How it showed.** A review of the documents found that the fix for [A11](bug-A11-snapshot-accepts-later-tokens.md) had added this exception to the contract, and had recorded it only as a cost.
A coordinator that keeps being killed gets there in a few minutes. Every token that was idle meanwhile then got `BADTOKEN`, so its session could not learn what it had kept. That breaks P32 and P4.

**Cause.** The record kept the last 1,024 eras, however young they were.

**Fix.** It still keeps those, and it forgets an older one only when its tokens have expired. Once there are more, a claim notes its era and the time. The first claim that comes more than `--session-ttl` and its margin later forgets the eras before that one, and notes its own.
The digest of a view covers the oldest era, so that workers forget the same ones. The exception is gone from the contract.

**Test.** `an_era_is_remembered_for_as_long_as_its_tokens_live_however_often_the_leader_changes`, in `coordinator/standby/tests.rs`, makes 4,400 claims. Before the fix it failed at the 1,025th.
On real processes, `up`'s coordinator was killed 1,040 times. An idle token then got `BADTOKEN` before the fix, and works with it.

**Cost.** An optional entry in the store, `dated-era`. The view and the record grow by about 10 bytes for each change of leader in two such spans, which is 1.7 MB if the leader changes once a second for two days.
They shrink only at a later claim, and each worker then fetches one whole view. The span is measured by the coordinators' wall clocks. So a clock that is wrong by about `--session-ttl` can still have eras forgotten early, though never the last 1,024.

**Not chosen.** Accepting a token that is older than every era which is remembered. It may be from a history that a snapshot gave up, which is A11.

**An independent attempt.** A check killed the coordinator 1,150 times under load, and 1,600 times with a `session_ttl` of 15 s, so that eras were forgotten. None of 275 idle tokens was refused within its life.
