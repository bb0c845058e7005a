# Messages: delivered at commit, and a loss is noticed

**The problem.** Nobody may hear of something that is then rolled back. Without faults every earlier subscriber gets each message once and in order, and one that may have missed a
message is disconnected. A script may publish to any channel from any shard, and shards move between workers with no fault at all.

**Where subscriptions live.** These were argued, and the last was built.

| Option | Trouble |
| --- | --- |
| At the channel's shard | A script on another shard would need a second hop, with its own ordering and losses. A pattern has no shard |
| Only at gateways, which are sent every message | Each thread with one subscriber gets all of the cluster's messages. A script's `PUBLISH` could not count anyone |
| At every worker | Each `SUBSCRIBE` costs a round trip to all of them, and each has the whole table. Chosen |

It also lets `PUBSUB NUMSUB` count the whole cluster, which the socket.io adapter uses to know how many servers must answer a request.

**How a loss is noticed.** Messages are not logged: a dead worker's tail saves the `PUBLISH` and its receipt, but not the text.

| Option | Trouble |
| --- | --- |
| Disconnect subscribers when any link or owner changes | Balancing moves shards with no fault, several times a minute under uneven load |
| Number each shard's messages, and log the counter | A new effect, and a new part of every snapshot |
| Announce versions | A new owner starts at the cut, which can be past the last version that the old one heard committed |
| Announce offsets in the log | Chosen. Every `PUBLISH` logs a receipt, so it moves the offset, and a new owner loads exactly the offset at which the old one stopped |

So a shard that moves leaves no gap, nor does an idle one whose worker is killed. The last words of the old owner and the first of the new come by different links, so a gap is given a second to be filled.

**Smaller decisions.**

- A message is delivered a few milliseconds after it is published, so a subscription made in between would hear it, which never happens with Redis. Each message and subscription therefore has a *moment*.
- redis-py does not wait for the reply to `SUBSCRIBE`, and its users publish at once on another connection. That is in time unless the subscriber's thread must first connect to the workers. While one
  does, for 50 ms at most, that gateway holds `PUBLISH` back.
- A link gets the subscriptions only after it has answered a ping. At first they were to go with the greeting, but a worker could then have an old list, and drop a message for a subscription
  that had been confirmed without it.

**Measured** by `python3 scripts/performance delivery`, on three idle nodes on one machine, from one gateway to a client of another, 1,000 times each:

| | p50 | p99 | Worst |
| --- | --- | --- | --- |
| `PUBLISH` to a subscriber | 2.06 ms | 2.64 ms | 3.82 ms |
| `RPUSH` to a client in `BLPOP`, on the fast port | 0.31 ms | 0.53 ms | 0.69 ms |
