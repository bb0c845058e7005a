# E24. A large worker took over 3 s to be reaped, which cost a rollback

**How it showed.** A worker that held 24 GB in small pages was killed. It was reaped after 4.2 s, and the leader had rolled back after 3 s.

**Cause.** The kernel frees a process's memory before it closes its sockets, so no successor can start until then. The leader heard only the supervisor, and that is good for 3 s.

**Fix.** While every thread of a worker is exiting and one still runs, the supervisor's lifeline gives signs of life in that worker's name. The leader then waits as it does for a worker in a long command, for up to 15 leases.
A worker that is stuck in a frozen file system runs nothing, so it is given up on as before. No message has changed.

**Tests.** The simulator's `a_worker_whose_memory_takes_seconds_to_free_is_replaced_with_no_rollback`, and `a_process_is_being_freed_only_if_every_thread_is_exiting_and_one_runs` in `watchdog.rs`.
Neither runs the supervisor's own loop. That was checked by hand: the same 24 GB took 7.6 s to reap on a loaded machine, and cost no rollback.

**Cost.** Commits wait for the reaping, where they waited 3 s and rolled back. A worker that takes longer than 15 leases, about 10 s, still cost a rollback, until [E36](bug-E36-very-slow-reaping.md) was fixed.

**An independent attempt to break it.** By running, a worker with 12 GB that took 9.1 s to be reaped on a loaded machine cost no rollback. By reading, a coordinator and a relay tie no link to the name in a sign of life, so one lifeline can speak for several. It found nothing.
