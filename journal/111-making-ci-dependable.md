# Making CI dependable

**Tests that failed now and then.** None has a longer timeout than it had at 253b789.

| Test | Cause |
| --- | --- |
| `strangers_cannot_take_every_place_at_a_gateway` | A bug in the gateway, C9. The test is unchanged |
| `nothing_is_saved_in_the_mount_point_of_a_disk_that_is_unmounted` | The test looked for the reason among the running processes. A worker that exits at once is there for milliseconds in every three seconds. It now requires the reason among the problems, under that worker's name. A second reader found that stricter |
| `a_disk_from_a_history_that_was_given_up_does_not_replace_the_one_that_went_on` | The coordinator did not judge a witness that answered late. It was fixed with A20 |
| `another_clusters_disk_is_refused` | Probably another test's child inherited the directory's lock. It is now released explicitly. The failure was seen once, and not reproduced |
| `a_clone_dials_none_of_the_originals_addresses_and_is_a_cluster_of_its_own` | A bug in the supervisor, E28. The test is unchanged |
| `an_interrupted_restore_serves_nobody_until_another_finishes` | The test raced the restore with a signal, and the restore could finish first. It now holds the command at a fixed point |
| `a_mount_point_that_has_gone_stops_no_cluster_with_other_nodes_nor_one_whose_note_is_deleted` | Its two nodes share a directory. If the second started first, it made the mount point again, and the first rightly waited. They now start in order |
| `a_rewind_that_was_never_used_does_not_give_up_what_was_committed_after_it` | `rewind` failed once on a busy machine, just after a crash, and its output was not kept. The tests took a process for dead once its first thread was a zombie, when the others may still hold the store's lock. They now wait for every thread. That cause is likely, and was not shown |
| `a_cloned_node_never_joins_but_the_node_itself_may_move` | The test dialled the clone's gateway as soon as its worker had been refused, and once that was before the gateway had started. It now waits for the gateway, and still requires that it does not serve |
| Any test that read from a Redis client while a child exited | `SIGCHLD` interrupted the read. The tests' client now blocks it |

**The default lease and timeout.** The clusters of several nodes that judge a needless rollback now have the default lease, and most have the default timeout. Two went back to their former 30 s, each after one `TRYAGAIN`:

- `losing_any_member_of_etcd_costs_no_rollback` pauses each member just as the last wakes. In twelve runs of that sequence, with a probe that wrote straight to etcd, etcd itself took no write for up to 5.3 s.
  Our stalls were never more than a second longer than etcd's. So no client can be answered within 3 s there.
- In `wrong_disks.rs`, fifty clusters share the cores. At a load average of 450, two workers of one were silent for over a lease at once. Starvation is likely, and was not shown.

**Checks that could not fail.** `.ci/run` sets `TIDEMARK_RUN_EVERY_TEST`, and a test or a fault run that lacks root, etcd, Redis or a stock client then fails. Elsewhere it prints that it was skipped.
The outside check's default is now `recover`. [Open bugs](../docs/testing.md#open-bugs) have tests that are expected to fail, and `.ci/known-issues` holds the README to them.

**Time.** The simulator's seeds alone take about six minutes on 32 idle cores, and over twice that on busy ones. The same seeds now run at idle priority beside the fault runner and the clients' tests, which mostly wait.

**Not done yet.**

- The whole suite has not been run ten times over on one commit. It has run five times at load averages of 200 to 1,100, on commits from 70b7443 to 479b8fe, and each run failed something.
  Those failures are above, but for two tests that a fix had just broken. It has since passed on 7d9f33a and the commit that was checked before it, and on 53973bf at a load average of up to 300.
  It passed on 72493a2, and on acc411f both idle and at a load average of up to 440. At 1ba087b, with up to 500, it failed one seed of the simulator, which was [D62](bug-D62-dead-runs-turn-a-node-away.md).
  It then ran ten times in a row on busy cores, eight of them on 4437684, and passed eight times. One failure was the race in the test of a cloned node, above.
  In the other, at a load average of 350 to 500, `workers_that_are_killed_or_paused_under_load_cost_no_rollback` had requests time out after 1 s, before its first fault. Starvation is likely, and was not shown. That test is unchanged.
- At a load average of 400 to 600, some tests of backups and of large frames timed out once each, and passed later. Starvation is likely, and was not shown.
- One run of a real-process case for D2a had a rollback at a load of 300, with 30 MiB free. Its cause was not found.
- Some tests on real processes still have a lease of 3 to 5 s or a timeout of 30 s. [Most clusters of several nodes](112-tests-that-were-replaced.md#tests-that-were-changed-after-they-failed) now have the defaults.
