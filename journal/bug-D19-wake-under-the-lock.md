# D19. The Rust client wakes tasks under its I/O lock

**How it showed.** A waker that ran its task at once deadlocked the client, if the task took a token or resumed a session.

**Cause.** A turn woke the tasks whose results had come before it released the driver's lock.

**Fix.** They are woken after it is released.

**Test.** `a_task_that_runs_as_it_is_woken_may_use_the_client` in `crates/client/tests/sessions.rs`.

**Cost.** A turn that wakes other tasks allocates their list afresh.

**An independent attempt to break it.** By reading, no path wakes or drops a waker under either lock, also when the driver stops.
