# D15. `up` cannot start again on a full disk, since it forgets its workers

**How it showed.** The work that is [set aside](109-work-that-is-set-aside.md) found it by running the tests on two cores. A cluster that was started with `--workers`, and again without, ended with `cannot write cluster.toml: No space left on device`.

**The cause.** `up` remembered its shards, nodes and copies, but took the default number of workers each time. So its config changed, and had to be written.

**The fix.** Without `--workers`, `up` keeps the number that it had.

**The test** is `up_keeps_its_number_of_workers_so_that_it_starts_again_on_a_full_disk`, in `crates/cli/tests/bad_input.rs`. It failed with that message before the fix.

**The cost.** A directory that moves to a larger machine needs `--workers` once, to use the new cores. Changing another flag on a full disk is still refused, with that message, since `status` and the other commands read the file.

**An independent attempt to break it.** By reading, the number that is kept is always allowed, since the shards and nodes cannot change.
