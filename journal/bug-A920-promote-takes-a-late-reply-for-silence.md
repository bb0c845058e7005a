# A920. `promote` closes a serving cluster unasked when one reply of the store is late

**Fixed,** before any release had it. It was left by the fix of A644, and that fix's independent tester found it.

- **How it showed.** One reply of the store took 4.5 s. `promote` took the source for silent, closed it with no `--yes`, and lost its last writes.
- **Cause.** The silence was counted up to when the reply arrived, though the reply spoke only of when it was asked for.
- **Fix.** It is counted up to the question.
- **Test.** The case `A920_promote_closes_a_serving_cluster_when_one_reply_is_late.py`.
