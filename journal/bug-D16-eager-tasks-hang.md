# D16. asyncio hangs with eager tasks

**How it showed.** With an eager task factory, a gateway that failed at once was never passed over.

**Cause.** The connection's task ran inside its constructor, and failed before the first request was queued, so nothing ever answered that.

**Fix.** The task yields once before it connects.

**Test.** `test_a_gateway_that_fails_at_once_is_passed_over_when_tasks_are_eager` in `clients/python/tests/test_python.py`. It starts the task by
hand, since Python 3.11 has no such factory.

**Cost.** None.

**An independent attempt to break it.** By reading, no other task can fail before its first request is queued.
