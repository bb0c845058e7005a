# E380. A paced command times out after the faults

**Open.** `tidemark sim --seed 8511 --on-crash rollback` shows it, as one seed of that test's 10,688.

- **How it shows:** nine seconds after the faults began, and just as the cluster becomes healthy, one `RPUSH` gets `TRYAGAIN` after its timeout of 500 ms. It did not run. The shape has a lease of 100 ms.
- **Cause:** not established. Its connection heard nothing for 426 ms. The seed passes with `--plant "ignore a grant"`, so [pacing](860-queues-stay-at-the-client.md) is the suspect, but that also changes the run's timing. Seeds 1001380 and 1014430 were of that kind.

**Why it is open.** It was found too late to fix, and then to run the other seeds again.

**Test.** `a_short_timeout_is_met_on_a_paced_link_once_the_faults_are_over` in the simulator. `every_promise_holds_through_random_faults` leaves that one seed to it. A change that only shifts the seed will make the first fail, and is no fix.
