# A watch is posted where its transaction will find it

**The problem.** ioredis and GLIDE route `WATCH` and `MULTI` each by itself. [The first guard](353-postings.md) covered one way in which they part: a watch at a former owner
that lives, and a transaction at the new one. An independent check found two more. After a worker has gone, both libraries pick workers at random (B125), and a watch
is forgotten with the worker that had it (B128).

| Option | Why not |
| --- | --- |
| `MOVED` for everything of theirs, as in Valkey | It brings back A94 and B74 to B79, and does nothing for B128 |
| A clean stop waits for watches, as a drain does | A stop has 10 s, and a kill has none |
| Refuse each connection's first unwatched transaction after a move | Every restart would fail calls of applications that never watch |
| Put watches in the shard's log | Each would be a durable write, and on the fast port a rollback would still lose it |
| Post each watch at the owner, and a copy on another node | Chosen |

The others were argued, not built. A transaction without a watch looks at its shard's owner, which costs nothing if it was sent there. After a shard has moved or restarted, a gateway
asks every worker once, and from then on only for the watchers that it found. That replaces the wait of 0.1 s at a new owner.

A watch stays posted until its `EXEC` is answered, since a library sends an unanswered one again. If its connection closes, it stays only where the worker may be the reason: it stops, has
lost the shard, or has had a gap. Otherwise any client that watched and left would cost its neighbour a transaction.

## One `MOVED` that nobody asked for

The guard alone would refuse about half of such a client's transactions for ever, and its plain commands would stay out of order. Only `MOVED` or `CLUSTERDOWN` makes ioredis list the slots.
So [the rule that only a client that asks is redirected](350-forwarding.md) was unsound, and now has an exception. It is kept to where the client has no order to lose:

- The shard last moved from *another* worker, and has not been at this one since the connection opened. So an old list does not explain the command.
- The command came alone, with no token, watch or transaction. So no pipeline is parted.
- It happens once for a connection, a shard and an epoch. A client that cannot reach the owner is then served here.

This goes by the library's name, since nothing else tells a client that picks at random from one that was pointed at a worker on purpose. An unknown library counts as one that does.

**Costs.** Each `WATCH` of these libraries sends two small messages to another node, and waits for neither. A forwarded transaction without a watch takes one more round trip. Neither was timed.
A watch that was never ended, at a worker that has gone, costs one transaction a second and `EXECABORT`.

**What it does not cover.**

- The commands that a library scatters before its first `MOVED` keep no order. Their order is lost before any worker sees them.
- A watch is forgotten if its worker and the one with its copy both go before the `EXEC`, or if the copy never arrived. A cluster of one worker has no copy.
- A neighbour's unwatched transaction can use up the refusal, unless the two clients have different names.

[540](540-watches-are-logged.md) has since replaced the postings, and [541](541-nothing-overtakes-an-unasked-moved.md) the rule for `MOVED`.
