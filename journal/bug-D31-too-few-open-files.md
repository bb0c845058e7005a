# D31. A worker with more shards than it could keep files open for was never ready

**How it showed.** One worker with 16,384 shards was not ready in 90 s. It stopped at about 10,000 of them, logged `Too many open files`, and tried again for ever. With 9,000 shards it was ready in 13 s.

**Cause.** A worker keeps two files open for each copy: its newest segment, and its marker for the spool. The machine's hard limit was 20,000.

**Fix.** `up` and `node` refuse to start if the limit is too low for a worker's even share of the copies. The error says what is needed, and to raise the limit or add workers.

**Test.** `more_shards_than_a_worker_may_keep_files_open_for_are_refused` in `crates/cli/tests/bad_input.rs`.
It was later run with the check switched off, and failed: `up` did not exit, and the worker logged `Too many open files` from shard 140 on.

**Cost.** None. It refuses only what cannot work, so a worker that is just within the limit, or that takes on a lost node's copies, can still run out. It then logs the same error as before.
The unit file sets a limit of a million.

**An independent attempt to break it.** By running, it looked for a cluster that is now refused and used to work. With a limit of 320 files, 160, 200 and 280 shards are refused, and the older build could not serve writes with any of them. By reading, the soft limit is raised before the check. It found nothing.
