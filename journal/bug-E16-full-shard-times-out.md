# E16. A full shard times commands out with no fault

**How it showed.** In the simulator, with one or two shards, a bound of 1,000 uncommitted bytes and a timeout of 500 ms. Random runs left the plain ports' players out of
that case, and yet one of CI's seeds, 1034012 with `recover`, came to show it for a connection's session.

**Cause.** A few writes fill the shard, and the rest wait for a commit. That could not begin until the timer sealed the version. And the queue is
[fair](106-a-fair-queue-at-a-full-shard.md), but several commits long, and the room that is kept for its oldest requests often stood empty for longer than a commit takes.

**Fix.** A refusal seals the open version, if that holds an eighth of the bound. And a request that has waited three versions may pass the bound by 64 KiB, so a
queue of small requests is served within about that many commits. The plain players are back in every run, and the seed is back in CI's sweep.

**What failed.** These are the runs of the story below that still had a timeout.

| Tried | Failed |
| --- | --- |
| Nothing | 60 of 60 |
| Seal when a write fills the shard. Released receipts fill it too, and the kept room stops it short of full | 55 of 60 |
| Seal at a quarter of the bound | 10 of 60 |
| Seal at a refusal | 18 of 300 |
| The same, with no room kept, and with reads let past the bound | 2 of 300 |
| The fix | 0 of 400 |

**Tests.** `a_full_shard_times_no_command_out_without_a_fault` in the simulator, and `a_full_shard_is_sealed_once_a_request_has_to_wait` and
`overdue_requests_may_pass_the_bound_but_not_by_much` in the worker.

**Cost.** A shard may hold 64 KiB more than its bound. While one is full, the whole cluster seals up to a few times for each commit, whatever `min_checkpoint_ms` says.
A shard that is offered more than its disks can take still times commands out.

**An independent attempt to break it.** It found nothing. The story and both of the worker's tests fail with the fix taken out, the story is as strict as it was, and seed 1034012 is clean.
On real processes, 96 clients at one shard with a bound of 1,000 bytes, and at two with 64 KiB, got no timeout, and nor did writes of up to 1 MB beside them.
