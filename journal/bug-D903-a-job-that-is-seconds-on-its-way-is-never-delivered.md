# D903. A job that is seconds on its way is never delivered

**Fixed,** before any release had it. It came with the fix of A634, and an independent tester of this round's fixes found it.

- **How it showed.** A durable `BLPOP` of 15 MB over a link of 20 Mbit/s was never answered.
- **Cause.** The shard returned each pop two to four seconds after its commit. The reply took six, so every claim lost, and the gateway popped again.
- **Fix.** A pop says how many claims its command has lost. After one, the shard allows at least 16 seconds from the pop, and twice as long after each further one. To leave later pops with the gateway alone would have brought A634 back for them.
- **Cost.** Such a job still crosses the link three times. If its gateway then dies, it returns that much later.
- **Tests.** `a_pop_whose_claim_came_too_late_asks_for_more_time` and `each_lost_claim_doubles_the_time_for_the_next`.
