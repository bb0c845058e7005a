# D66. One command could use only its worker's share of a disk

**Found by** an independent check of the fix for [D55](bug-D55-short-command-logs-much.md), on real processes. That fix caused it, and it was in no release.

**How it showed.** With 16 workers and 878 MiB free, `RENAME` of a list of 80 MB got `TRYAGAIN`.

**Cause.** The room outside the reserve was divided among all the workers that write to the disk, even those that held nothing to log.

**Fix.** Each second the leader adds up the largest shard of every other worker on a disk, and tells a worker the sum if it is over 1 MiB. The worker takes that off the room outside the reserve, and one request may have half of the rest.
Its requests must have had under 256 KiB of excess since its last look at the disk. Otherwise the shares apply as before, and loans from the reserve are always shared.

**Tests.** `one_command_may_log_more_than_its_workers_share_of_the_disk` in `crates/server/src/worker/tests/logs.rs` fails without the fix.
`a_worker_is_told_what_only_the_others_could_log_to_its_disks` in `crates/server/src/coordinator/leader/tests.rs` covers the new message. On real processes the `RENAME` now runs.

**Cost.** Version 8 of the protocol gains the message `OthersMayLog`. It was not tried in the simulator's sweeps.

**What failed.** One request was first allowed a quarter of the room, whatever the others held. A pipeline that renamed a list on each of 8 or 16 workers then overran a disk of 256 MiB, and caused a rollback, in four of five runs.

**What it does not cover.** The sum is a second or so old, and lapses after 3 s with no leader. It does not bound padding, so several workers that pad at the same moment may take the same room, as with large `SET`s.
