# E33. A throttled worker starves some writes

**How it showed.** It is a regression from [E14a](bug-E14a-uncommitted-work-is-not-counted.md), found on real processes with one worker, 128 shards, a limit of 64 MiB and no fault.
Beside 96 clients that set values of 50 KB, 8 of 20 writes of 250 KB or 1 MB got `TRYAGAIN`. So did some of 96 clients of 100 KB, and a write of 250 KB beside 8 clients of 2 MB. At 70b7443 none did.

**Cause.** Long writes waited until the whole worker was within its allowance, and the shards' shares for short writes could keep it past that for ever.
And the client offered deferred requests in order of shard, so among long writes the low shards took all the room that each commit made.

**Fix.** A write that has waited eight versions passes the throttle, while such writes have less than a second allowance uncommitted. A deferred request now counts the versions that it waits,
as one that got `Busy` already did. And the client lets each shard's deferred requests lead in turn. In the same three runs no write failed, and the longest wait was 0.6 s.

**Tests.** `overdue_writes_pass_those_that_take_all_the_room_after_each_commit_but_not_by_much` in the worker, and `each_shards_deferred_requests_lead_in_turn` and
`a_deferred_request_says_how_many_versions_it_has_waited` in the client. All three fail without the fix.

**Cost.** A throttled worker may hold a second allowance, and one more write. In four such workloads its peak resident size went from 134 to 163, 179 to 163, 180 to 206 and 198 to 202 MiB.

**What is left of E14a's cost.** A nearly full worker takes only those two allowances for each commit, and deferred writes are served in turns, not oldest first. So a crowd of long writes can still get `TRYAGAIN`.
With 96 clients that set values of 1 MB without a pause, or of 300 KB on one shard, some did. At 70b7443 none did, but the worker reached 527 and 311 MiB, against 140 and 170.
Raising `max_uncommitted_bytes` raises the allowance.
That is a cost in availability, and breaks no promise. Those writes are more than the worker can commit within its memory limit, which P45 puts first. Each is refused only at its timeout and has no effect, as P38 and P29 say.
P48 bounds what one request may do, and no promise gives a rate for long writes.

**An independent attempt,** by reading and by running its tests again, found nothing. A request holds its session until it is answered, so the turns reorder only different sessions, and no credit can pass its debit.
An overdue write passes only the throttle: its shard's own bounds, the memory limit and the record of what it depends on all still apply. A client that overstates its wait gains no more than the second allowance.
