# A14a. A deposed leader grants leases from a store that was put back

**How it showed.** In the simulator. A leader is cut off and paused, another takes over, and the store goes back to the first one's last write.
It wakes, its swap succeeds, and it grants a lease to the worker beside it. A durable read rests on that lease. The same story showed it giving a
status whose `committed` had gone down.

**Cause.** A swap was the only proof that a coordinator still led.

**Fix.** A lease, and with a shared store a status, also waits for a majority of the witnesses to confirm the term, in a round that began after the
request. The round runs beside the swap. A second thread answers it from the page cache, so it waits for no sync.

**Test.** `a_deposed_leader_grants_no_lease_from_a_store_that_was_put_back`, which also plants the old rule.

**Cost.** A grant waits for the slower of the swap and one round trip to the witnesses. With an embedded store, whose idle swap takes no time, that
round trip is added to each answer that needs a fresh lease. Each round is two small messages for each witness. Without a majority of the witnesses,
shards now stop answering within a lease, where they used to stop only at their bounds.

**An independent attempt.** By reading: a suspect's confirmation is not counted, a round begins after its requests, both groups confirm during a change of
witnesses, and a new leader waits from when its claim was accepted. On real processes, leaders were paused while another node's disk went back. Nothing was found.
