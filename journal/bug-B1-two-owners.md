# B1. Two workers served one shard, and the durable port gave stale reads

**How it showed.** A node was cut off from the other nodes, and not from clients. After a `SET` had been answered through another node,
a `GET` through this one gave the old value, for up to 0.7 s.

**Cause.** A durable read of an unchanged key rests on its owner's lease. The leader may give up on a worker whose lease still runs: just
after a takeover, or together with another worker of its node. It then put the shard in service on a new owner without waiting.

**Fix.** No shard enters service until every earlier world-line is fenced. By then each process has either rolled back, and so seen that
the shard was taken from it, or has no lease. The new owner loads in the meantime. The rule uses only the view, so a new leader keeps it.

**Test.** The simulator's `a_shard_is_not_served_again_while_its_deposed_owner_may_hold_a_lease`, which also runs with the rule switched
off and must then fail.

**Cost.** A failover takes until the old owner's lease has run out, which is at most 9/8 of a lease after it last asked for one. Usually
it has run out before the leader gives up. Shards that are moving at the time of a rollback wait too.

**An independent attempt to break it.** A review checked the fence against the leases that now wait for the witnesses, a new leader's inherited leases, and
releases in a clean stop. Nothing was found, and the script holds.

**A second attempt.** It read the fence again, with inherited leases, adoptions and dismissed workers, and found nothing.
