# What is kept for a copy that lags

Every bound on the log was for one shard: 32 MiB at the owner, and 4 MiB at its mirror. An offer had no window at all. So a worker's memory grew with its shards whenever one copy was away (D154, D155, D156).

| Case, on real processes | Before | After |
| --- | --- | --- |
| A pause of 0.3 s with one machine down | Up to 3.7 GB a node | 216 MiB, and then 217 |
| A hung disk, and an owner that is late each second | Most of what is written | 158 MiB, and 154 after 550 MiB more of writes |
| A stopped node, and 1.2 GB of overwrites | 1,434 MiB | 197 MiB, and then 263 |

## Offers

- **Ask first.** A `Keep` with no blocks lists the positions that the mirror has, and the copy names the highest that it can recover. Usually it lacks only the partial block. A hung disk never answers, and so is sent nothing.
- **Not chosen: have the owner tell the mirror where each copy stands.** That saves the round trip, but it is stale just when the owner is late, and would add to every commit.
- **Not chosen: a bound in bytes at the replica host.** One shard whose files hang would use it up for all the others. One `Keep` for each shard needs no number.

A mirror now hashes a sealed block only when it sends it, since it may hold far more than any copy lacks. The copy's answer checks the chain.

## The owner's budget

Retained blocks only save a refill, so the budget follows the data. The shard that keeps the most gives way first. Once a copy cannot continue, all that was kept for it is freed. Equal shares would have pushed every shard over at about the same time.

The budget is beside `max_memory`, and not inside it. Otherwise stopping one node would make the others refuse writes that they took before.

Shards that are only loaded, or adopted, are left out. They add no blocks, and their last 4 MiB may be what lets the surviving copy catch up, and so lets them serve.

A mirror keeps no more than its owner does, so the one budget bounds both.
