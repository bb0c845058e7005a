# D705. Chains stay half done while shards move

**Open.** An independent tester of the system's limits found it in 0.4.0. No fix has been tried yet.

- **How it shows.** While a restarted node's shards move back, a backlog of chains hardly shrinks. Debits stand without their credits for a minute or more.
- **Cause.** `Chains::follow` forgets every step in flight at each change of layout, whichever shard that concerns.
- **Likely fix.** Recall only what was asked of a shard whose route has changed. A check's answer must then carry its epoch.
- **Work-round.** Lower the rate of chains until the cluster is `healthy`.
- **Test.** The case `D705_chains_stay_half_done_while_shards_move.py`, which is expected to fail.
