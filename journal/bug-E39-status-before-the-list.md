# E39. `status` says that nothing is running just after `ready`

**How it showed.** Once, in a scenario of `clients/test.sh` on an overloaded machine. `up` had printed `ready`, and `status --dir` failed with `nothing is running`.

**Cause.** `status` goes by the file that lists the processes. Another thread writes that file, so that the supervisor never waits for a disk, and `ready` does not wait for it either. This was found by reading, since the failure did not come again.

**Fix.** While the list shows nothing alive and something holds the directory's lock, `status` waits for the list, for up to 5 s.

**Test.** `a_supervisor_that_has_yet_to_write_its_list_is_not_taken_for_stopped` in `node/processes.rs`. It fails without the wait.

**Cost.** `status` can take that long while killed processes are still exiting.

**An independent attempt to break it.** By reading, it found nothing. The shared lock is held for an instant, and a supervisor that meets it tries again. A stopped cluster holds no lock, so its `status` does not wait.
