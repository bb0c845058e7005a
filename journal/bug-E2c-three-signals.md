# E2c. Three signals in ten seconds cost a rollback

**How it showed.** After a third `SIGHUP`, the worker's successor was given an empty tail.

**Cause.** Any signal but `KILL`, `TERM` and `INT` was taken for the worker's own failure, and any three failures were blamed on the tail.

**Fix.** Only the signals that a fault raises are a process's own failure. And a worker tells its watchdog when it is done with the tail that it inherited, after which no death is blamed on that tail. So three `SIGABRT`s, or three
panics while serving, lose nothing either. Such a worker's successor waits at most 500 ms, since the leader waits only 3 s.

**Test.** `a_worker_that_is_ended_by_other_signals_time_after_time_loses_nothing`.

**Cost.** A worker that keeps crashing after it has started is restarted twice a second, and not every 3 s.

**An independent attempt.** The shorter wait meant that a worker which crashed in every load was never given up on. That is [D28](bug-D28-dies-in-every-load.md), which is fixed.
