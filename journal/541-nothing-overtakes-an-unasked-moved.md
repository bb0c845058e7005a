# The unasked `MOVED` stays, and nothing overtakes it

**The problem.** Once ioredis has lost an idle connection to a slot's listed owner, it picks a worker at random for each command, for ever. Calls that it does not await then keep no order (B125).
[One unasked `MOVED`](500-watches-outlive-their-worker.md) ended that, but the next command on its connection was forwarded, and ran first (B130).

We read ioredis 6.2 and GLIDE 2.7 for any other way to end it. None of these was built.

| What makes a library list the slots | Trouble |
| --- | --- |
| `CLUSTERDOWN`, or a connection that closes under a command | ioredis resends each command 100 ms later, each to a random worker. That loses more order than `MOVED` |
| All of ioredis's connections end | Each one that a worker closes makes more slots random, and those that were never opened never end |
| Dead addresses in the list, for ioredis to pick | They would be among `nodes("master")`, and fail every command to all masters |
| `READONLY`, for GLIDE | It resends the command too, later, and lists the slots at most every 15 s |
| A timer | GLIDE's takes a minute. ioredis has none by default |

No reply can be shown to part nothing, since the next command may be on its way while the reply is. So the choice is between `MOVED`, and a client that stays out of order after every restart. `MOVED` stays, with three changes.

- Only ioredis, iovalkey and GLIDE get it, and never for a `WATCH`. Unknown libraries used to.
- Only a worker that has not had the shard since it started gives it. Unless that worker has restarted, the client cannot have seen it listed, and so has no order left to lose.
- Nothing of that slot then runs on that connection for one timeout (3 s). Plain commands get the same `MOVED`, as in Valkey, so they are resent in order.
  A transaction, chain, watch or blocking command gets `ERR`, which no library resends.

**What failed.** At first all were also refused if the shard moved again within those 3 s. But a client then comes back with good reason: under 50 s of restarts, ioredis got 39 such errors. They now wait
until a second after the last `MOVED`, and the next run gave it none. So does a client that is still coming after the 3 s.

**What is left.**

- A client that reads no reply for 3 s, and meanwhile sends another command for that slot, can still have the two swapped. So can one that takes 1 s, in those two cases. A token's command is never held back.
- Commands that a library scatters before its first `MOVED` keep no order, as with Valkey. If every worker that is left has had the shard, that `MOVED` must come for another shard.

**Cost.** Such a client that cannot reach the owner gets `MOVED` for that one slot for 3 s, where it got one. It is then served.

**A second mistake.** A plain command also got that `ERR` if the owner went out of service before the shard had a new epoch. The fault runner found it, with a worker that was paused
soon after a restart. Such a command now waits too, so an unwatched plain command is never refused.
