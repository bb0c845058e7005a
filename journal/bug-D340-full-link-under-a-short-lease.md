# D340. A full link looks like a dead machine under a short lease

**Open.** The simulator showed it, when the three stories of full links in `sim/tests/overload.rs` were run at other leases. Its links have one queue, and ignore marks.

| Lease, ms | Outcome |
| --- | --- |
| 600 | All three hold |
| 400, 300 | One names a sound machine, after 17 to 23 s |
| 200 | One does that, and another has a rollback |
| 100 | All three fail. One had two rollbacks |

Real processes show it too. With a lease of 100 ms, links of 50 Mbit/s and ten times the load that those carry, there were five rollbacks. With a queue that honours marks there were none.

**Cause, by reading.** Heartbeats and renewals wait in the same queue as the log. A burst that takes a lease to send is a silence, and a standing queue of most of a lease leaves the worker with none.
The throttle begins only after 200 ms of delays over 60 ms. Why 300 and 400 name a machine was not traced. Their heartbeats are more frequent, and so may count more of each spike.

**Proposed.** Have the throttle's limits follow the lease, and give a machine that has lately throttled, or come near its lease, a whole [grace](852-what-a-short-lease-shortens.md) of silence.
Neither helps with the first burst, which only pacing the log at its sender, or a network that honours marks, would.

**Test.** `a_full_link_costs_no_rollback_with_a_short_lease` is expected to fail.

**What to do.** Shorten the lease only where links never fill. Nothing committed is lost.
