# Making CI dependable

**Tests that failed now and then.** Each had a cause, and none was cured by a longer timeout.

| Test | Cause |
| --- | --- |
| `strangers_cannot_take_every_place_at_a_gateway` | A bug in the gateway, C9. The test is unchanged |
| `nothing_is_saved_in_the_mount_point_of_a_disk_that_is_unmounted` | The test looked for the reason among the running processes. A worker that exits at once is there for milliseconds in every three seconds. It now requires the reason among the problems, under that worker's name. A second reader found that stricter |
| `a_disk_from_a_history_that_was_given_up_does_not_replace_the_one_that_went_on` | The coordinator did not judge a witness that answered late. It was fixed with A20 |
| `another_clusters_disk_is_refused` | Probably another test's child inherited the directory's lock. It is now released explicitly. The failure was seen once, and not reproduced |

**Checks that could not fail.** `.ci/run` sets `TIDEMARK_RUN_EVERY_TEST`, and a test or a fault run that lacks root, etcd, Redis or a stock client then fails. Elsewhere it prints that it was skipped.
The outside check's default is now `recover`. [Open bugs](../docs/architecture.md#open-bugs) have tests that are expected to fail, and `.ci/known-issues` holds the README to them.

**Time.** The simulator's seeds alone take about six minutes on 32 idle cores, and over twice that on busy ones. The same seeds now run at idle priority beside the fault runner and the clients' tests, which mostly wait.

**Not done yet.**

- The whole suite has not been run ten times over.
- At a load average of 400 to 600, some tests of backups and of large frames timed out once each, and passed later. Starvation is likely, and was not shown.
- One run of a real-process case for D2a had a rollback at a load of 300, with 30 MiB free. Its cause was not found.
- Some tests on real processes still have a lease of 3 to 5 s or a timeout of 30 s. [Most clusters of several nodes](112-tests-that-were-replaced.md#tests-that-were-changed-after-they-failed) now have the defaults.
