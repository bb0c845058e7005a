# A cluster client's watch is logged, and the shard judges its transaction

**The problem.** ioredis and GLIDE may send a transaction on another connection than its `WATCH`. The guard against that [posted](500-watches-outlive-their-worker.md) each watch in two
workers' memory, and a gateway looked there. It had been mended three times, and B131 and B132 were two more ways past it.

Valkey 9.1's cluster has no guard. With GLIDE, a rolling restart between `WATCH` and `EXEC` left the stock at -1 there, with a second `WATCH` or without.

| Option | Why not |
| --- | --- |
| Hand postings on at a clean stop, and post copies again | Two crashes, or one of a lone node, still lose them |
| Refuse each connection's first transaction after a load | Applications that never watch would fail at every restart |
| Log only that a host has ever watched on a shard | Each restart would fail one transaction for every slot and connection of that host |
| Log each watch | Chosen. Entry 500 had turned it down, since a rollback could lose it. So the `WATCH` now waits for its commit |

Only the last was built. It replaces the copies, the queries to every worker, and the state that a gateway kept for each epoch.

## The rule

A watch leaves a record in an internal database of its shard. A transaction's *strays* are the recorded watches on its slot with the same host, library, user and name, from other connections.
Those of connections that are open at its own gateway do not count, since a client has one connection to each. **No transaction runs while it has a stray that no longer holds, unless that
stray has already failed an earlier one on its connection.** That guards a watched transaction, because:

1. The client has had its `OK`, so the record is committed, and is in every later state of the shard.
2. Only the watch's own connection removes it: once its transaction is answered, or the client gives the watch up.
3. The check and the transaction are one operation, and a watch holds only if the shard has seen every write since.
4. The guarded transaction is the client's first after the `WATCH`, so it is also the first on whichever connection it takes.

If every stray holds, the transaction runs. So a client that picks workers at random is no longer refused for that alone.

**A wrong guess.** The first design let a refusal remove the record, as before. But a second `WATCH` (B131) looks just like a neighbour's first, and a neighbour that retries would use up every
refusal. So each connection has its own.

## Results

Twelve clients of each library incremented eight keys under `WATCH` for 50 s, while nodes were stopped, killed and paused. An increment that does not follow the value read is wrong.

| Cluster and port | Wrong before | Wrong now, in two runs |
| --- | --- | --- |
| Three nodes, durable | 22 of 18,925 | 0 of 27,067 |
| Three nodes, fast | 15 of 29,668 | 0 of 37,225 |
| One node, durable | 90 of 15,163 | 0 of 25,503 |

Four more clients on that host ran unwatched transactions on other slots, and none got nil or `EXECABORT`.

**Costs.** Such a `WATCH` is a logged write, and so is its end. On the fast port it waits for a commit: 2.1 ms at the median, on a busy machine with its files in memory.
A watch that a fault cuts off fails one transaction on its slot for each connection that could be its client's. At the memory limit, a shard with over about 128 records refuses more with `OOM`.

**What it does not cover.**

- After ten minutes, the first write that a record fails removes it, or new connections would pay for ever. That may be a neighbour's. After a week it goes anyway.
- A client that itself closes its connection to a sound owner has given its watches up, as in Redis. One that reconnects while that worker still takes the old connection to be open counts as a neighbour.
- A client that names no library, or one that is taken to keep to one connection.
