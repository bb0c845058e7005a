# A wait that may be a repeat answers for the whole cluster

**The problem.** ioredis repeats only what was unanswered. So a new connection can bring the second write and the wait, and not the first write ([A97](bug-A97-resent-wait-confirms-lost-write.md)).
Its bytes are those of a new pipeline, so any rule must sometimes refuse a sound wait, or pass an unsound one.

**Options.** These were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| Hold a write's reply while a wait is behind it | Each call is sent by itself, and the reply often leaves before the wait comes |
| Refuse every connection's first wait | Exact, but every new program would fail at its first wait |
| Refuse it while any rollback is on record | That is a day |
| Judge every client so | Most repeat a whole pipeline or nothing, and would get errors for no gain |
| Judge only libraries that repeat so, only their first commands, and only for a minute after a rollback | Chosen |

The lost write's rollback may also be still to come. So such a wait sends a `PING` to every shard, awaits the versions that those ran in, and is refused if a shard is silent or a rollback comes first.
The minute runs from when the gateway learned of the rollback. So it covers a client that waited hours for its gateway's machine.

**What it costs.** In that minute, the first wait of a new ioredis or Lettuce connection gets `ERR`. A gateway that starts while a rollback is on record has such a minute too.
The fault runner takes this error as a wait that gave no answer.

**What is left.** A library that repeats so and does not name itself, unless it opens with a bare `INFO` as older ioredis does. And a client that reaches a running gateway over a minute after the rollback.
