# B8e. A deferred result is told lost, and survives

**How it showed.** A deferred `INCR` was rolled back, and a `resolve` that ran out of patience ran it again. `result()` then gave the first answer and
its token, so the session was told that it had lost a write that was there.

**Cause.** A retry that was not answered left no trace, so the deferred call's answer still looked current.

**Fix.** `resolve` replaces the session's progress before it sends, so `result()` raises, and only `resolve` can end the doubt. TypeScript has no
deferred calls.

**Test.** `test_a_deferred_result_does_not_count_once_a_retry_has_been_sent` in `clients/python/tests/test_python.py`.

**Cost.** None.

**An independent attempt to break it.** By reading, it tried a deferred `resolve` that is never run, one that is followed by another, and a result that is taken twice. None gives a stale answer.
