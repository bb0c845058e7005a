# D715. Native clients use up a worker's files

**Open.** An independent tester of the system's limits found it in 0.4.0. No fix has been tried yet.

- **How it shows.** 600 native clients under `ulimit -n 1024` leave a worker no file for its logs, and all writes fail.
- **Cause.** `Hub::accept_some` bounds only the callers that have not logged in.
- **Likely fix.** Refuse clients' links past a share of the limit.
- **Work-round.** Keep the shipped service's high limit on files.
- **Test.** The case `D715_native_clients_use_up_a_workers_files.py`, which is expected to fail.
