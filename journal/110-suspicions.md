# What became of the suspicions

The hunt for bugs left faults that had been found only by reading, and others that were suspected and never reproduced. This is where each stands.
*Shown* means that a test was written which showed the bug.

| Suspicion | Verdict | What was checked |
| --- | --- | --- |
| Coordinators that are moved in the wrong order cost a rollback | Shown, and then fixed: [E21](bug-E21-coordinator-moved-in-the-wrong-order.md). [D10c](bug-D10c-unknown-coordinator.md) helps only if one config names both | A story in which the new node's workers find no leader. The rollback itself was not reproduced |
| A worker that spins is killed after 3 s | Fixed: [E17](bug-E17-spinning-worker.md) | Its entry |
| A burst on a slow disk has sound copies called failed | Fixed by [D5](bug-D5-busy-disk-taken-for-stalled.md) | A new story, `a_copy_is_shown_as_failed_if_its_disk_stalls_and_not_if_it_is_in_a_long_write`. The burst was not repeated on real processes |
| Every rollback restarts a repair | Fixed by [D1c](bug-D1c-rollback-abandons-snapshot.md) | Its entry, and `Shard::roll_back` |
| Every rollback restarts a backup | Shown, and then fixed: [E18](bug-E18-rollbacks-starve-a-backup.md) | The worker's half by a test, and the limit of five by reading |
| `lost_operations_total` is too low | Shown, and then fixed: [E19](bug-E19-lost-operations-too-low.md) | A gateway's death, on real processes. The leader's was not tried |
| A client believes a first attempt's `Invalid` while a second runs | Fixed by [B2](bug-B2-credit-behind-a-refused-run.md) | By reading, a run that is too much is now refused in its slot, whichever attempt it is. No test has the abandoned move |
| With over 256 recovery cuts and a wrong clock, a live session gets `BADTOKEN` | Shown, and then fixed: [B18](bug-B18-wrong-clock-forgets-cuts.md) | A unit test, in which the cut is forgotten after a second |
| Python's `acknowledge()` after `resume` accepts a loss that was never raised | Fixed: [B14](bug-B14-acknowledge-before-told.md) | Its entry |
| A child that is forked during Python's first connection hangs | Fixed: [D18](bug-D18-fork-during-the-first-connection.md) | Its entry. Its test races no fork |
| A gateway whose clock was over a day behind made tokens that stayed dead | Shown, and then fixed: [B17](bug-B17-slow-clock-kills-tokens.md) | A unit test of the token's code |
| After etcd goes back to before a takeover, workers ignore the lower term for ever | Does not happen now. Since [A1](bug-A1-old-disk-votes.md) a leader starts from the witnesses' newest record | A new story, `workers_follow_a_leader_that_starts_from_a_store_from_before_a_takeover`. It was not run on the older code, nor with a real etcd |
| If only `spool/` is unwritable, small blocks fail again and again | Fixed: [D29](bug-D29-unwritable-spool.md) | Its entry |
| The Rust client wakes tasks under its I/O lock | Fixed: [D19](bug-D19-wake-under-the-lock.md) | Its entry |
| A worker of about 24 GB takes over 3 s to be reaped, which costs a rollback | Fixed: [E24](bug-E24-large-worker-is-slow-to-reap.md) | Its entry |
| One worker with 16,384 shards was not ready in 90 s | Fixed: [D31](bug-D31-too-few-open-files.md) | Its entry |
| Lists and sorted sets of one element take about twice the memory that is counted | Shown, and then fixed: [E20](bug-E20-small-collections-are-undercounted.md) | A counting allocator, which gives 1.63 and 1.32 times |
| `RANDOMKEY` is too much work while 1.5 million keys expire | Fixed: [E25](bug-E25-randomkey-among-expired-keys.md) | Its entry |
| A client takes steps, clocks or eras from an original that still runs | Shown for a start from a snapshot, and then fixed: [A40](bug-A40-original-runs-beside-its-copy.md). It cannot happen after a restore or with a clone that is known to be one, since those have another id or key, and nothing counts from a worker whose whole view was refused | Its entry, and `Subscription::follow` |
| A gateway or client that was cut off until its era was forgotten judges tokens by the wrong history | Does not happen. It refuses every later view, as after a snapshot, so it confirms no token of a later era. The gateway must then be restarted, and the client must connect again | A new test, `a_view_is_never_taken_from_a_cluster_that_has_forgotten_the_clients_era`, and reading |
| A30's refusal returns after `rewind`, if the abandoned upgrade had been rewound | Shown, and then fixed: [D49](bug-D49-rewind-after-a-rewound-upgrade.md) | Its entry |
| The list of eras outgrows a request to etcd | It cannot: a large entry is written in parts. A bound on the list was built as D47, and undone, since it refused live tokens. That number is unused | An independent check ran acc411f on a real etcd with 330,000 eras, which a patched build had added |
| `acknowledge` with a lagging view accepts a rollback that it was not told of, or the wrong one | Cannot happen: it accepts only the world-line that the caller names, and only if that is the one after the session's own. But it denied a real one: [B37](bug-B37-lagging-view-denies-a-rollback.md) | Its entry, and `Session::acknowledge` |
| Dropped `resume` futures pile up in an outage | Shown, and then fixed: [D48](bug-D48-dropped-resumes-pile-up.md) | Its entry |
| C# loses the sign of `-0.0` | Shown, and then fixed: [B38](bug-B38-csharp-drops-the-sign-of-zero.md) | Its entry |
