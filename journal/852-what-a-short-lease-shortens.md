# 852. What a short lease shortens

**Problem.** Nearly every wait was counted in leases. With `lease_ms = 100`, an event loop that was held up for 1.7 s cost a rollback, where it had ten seconds. An answer 13 ms late counted toward sickness.
A worker dropped its link to a leader that was 50 ms late, and one whose loop was silent for 113 ms made the cluster unhealthy.

**Choice.** Only the silence of a whole machine says that it is dead, and only that follows a short lease. Every verdict on a machine that is still heard counts in `Settings::grace`, which is the lease or 600 ms, whichever is longer.
So nothing changes at the default, and a long lease still lengthens everything. A fixed time for each verdict was the other option, but operators raise the lease for slow machines, and those need the rest raised too.

| Follows the lease | Counts in graces |
| --- | --- |
| Renewals, heartbeats, the fence, a machine's silence, which machines fail together, the change of leader, and whether a link is too slow to bring a lease | A held-up loop, one silent worker among others, how long a slow link is borne, sickness, probes, ailing copies, a silent link, admission, and the supervisor's waits |

**Passed over.** At the default, giving up at 600 ms of silence and not 675 would let the flush run beside the margin for clocks, and gain about 50 ms. But the contract lets a worker go a whole lease without a processor.

**Choosing a lease.** `status --json` has `close_calls`, and the metrics have the same: for each node, the longest that the leader heard none of its processes, and the longest from a worker's request for one lease to the grant of the next.
The first costs a failover beyond a lease, and the second a pause. Both include the gap between renewals, so they are about a sixth of the lease in a calm cluster. Compare them at the lease that you mean to use.

**Tests.** `a_short_lease_takes_no_held_up_worker_for_dead`, which fails if the leader's waits count in leases. The unit test of those waits now uses a lease of 600 ms in place of 500, so the supervisor's 3 s are five leases and not six.
`a_node_whose_disk_stays_full_is_tried_ever_less_often_and_is_used_again_once_mended` had used a lease of 200 ms to shorten those waits. It now has the default, and runs three times as long.
