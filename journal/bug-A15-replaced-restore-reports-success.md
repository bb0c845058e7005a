# A15. A restore that was replaced reports success

**How it showed.** In the work that is [set aside](109-work-that-is-set-aside.md), a test on a loaded machine printed `restored 2000 keys` for a cluster that held one. The first restore had been held up just before
its last step, and a second had taken its place and finished.

**The cause.** A restore took an open cluster as proof that its own last step had been recorded, and the leader agreed to open a cluster that was already open.

**The fix.** The view names the restore that last opened the cluster, and a restore succeeds only when that is itself. The store keeps this in a new entry, `restored`, which older stores lack.

**What was passed over.** The set-aside work only had the leader refuse to open an open cluster. That left the case in which a leader agrees, dies before it records the step, and the second restore finishes meanwhile.

**The test** is `a_restore_that_is_replaced_before_its_last_step_does_not_report_success`, in `crates/cli/tests/backup.rs`. Before the fix the first restore returned success.

**The cost** is at most 11 bytes in the view and in the store.

**An independent attempt to break it.** A review went through two restores that interleave at each step, with a change of leader. None reports success for
another's data. A restore can report failure though it opened the cluster, if a second closes and opens it before the first has seen the view.
