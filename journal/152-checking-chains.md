# Checking chains

    tidemark sim --chains --seeds 2000 [--on-crash recover]
    tidemark chaos --chains …

Chains are behind a flag, so the seeds that were clean before still run as they did. With it, every kind of client sends chains among its other operations.

**What the history shows.** Chains share four wallets and two lists in small groups. Each adds a mark of its own to every balance that it changes, and a pay-back takes the mark away.
So the final read counts how often each step stands, and each reply names the steps that it saw. The checker requires that a chain is whole or absent, that its reply is that of the steps
that stand, that no chain saw a credit without its debits, and that `ROLLBACK`, `TRYAGAIN` and `OOM` left nothing.

| Check | Result |
| --- | --- |
| Simulator, 2,000 seeds in each mode | Clean. In rollback mode: 2,516 rollbacks, 224,593 chains whole, 6,881 of them never answered, and 213,194 refused by a condition |
| Twenty planted bugs | All caught. Eighteen show within 77 seeds. A pay-back with no dependency takes 1,266, and a stored reply with its old version 1,601 |
| Fault runner, three runs of 60 to 90 s, two of them with two copies and etcd | No violation: 81 faults, and 49,774 chains whole |
| Backups under load, restored from eight shards to five | Gold and items add up. The test goes on until five backups have caught a chain part way |
| The generator's sales, through the deaths of a worker, the coordinator and everything | Every balance and stall is exact, with each of its three clients |

**One limit on the simulator's shapes.** It draws a bound on uncommitted bytes as low as 1,000, at which a shard commits about one chain at a time. With a timeout of 500 ms as well, three or four
runs in 2,000 timed out after their last fault, with no wrong answer. So with chains, runs with that timeout have a bound of at least 16,000. Those with longer or shorter timeouts keep the smallest.

**How soon they end.** One test requires 2 s of one chain, after a restart of everything. By hand, we killed a worker six times under 100,000 sales a second, three times in each mode. Up to 15,482 chains
were unfinished, and `status` showed none of them 0.19 to 0.26 s after it showed `healthy`.

**Not checked.** The outside check sends no chains yet.
