# E2b. A worker that dumps core costs a rollback

**How it showed.** With core dumps on, a worker that aborted took over 3 s to die, and the leader gave up on it.

**Cause.** The dump held the worker's data and the whole 1 GiB mapping of its tail. No successor may start until it ends.

**Fix.** A worker that has a tail sets its `coredump_filter`, so that a dump holds no memory. `MADV_DONTDUMP` on the tail alone would leave a dump as large as the data, and the kernel ignores a limit on the size
when cores go to a pipe.

**Test.** `a_workers_core_dump_would_hold_neither_its_data_nor_its_tail`.

**Cost.** A core has each thread's registers, but no stack. A panic's message is still logged. For a whole core, use `--on-crash rollback`, or write `0x33` to `/proc/PID/coredump_filter`.

**An independent attempt.** A review found nothing. The filter is set before the tail is read, and only in a worker.
