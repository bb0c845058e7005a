# 75. A `DO` that a stock client repeats unseen

**Problem.** redis-py and ioredis send a command again when a connection breaks, so a gateway cannot know that a `SESSION DO` is the first attempt. An outside
check got two wrong answers. An attempt that waited in a paused gateway ran after its repeat had been answered and its receipt released: one `DEBIT` of 30
took 100 to 40. And the repeat of a committed debit got `TRYAGAIN`, because its shard was down.

**`TRYAGAIN`** is easy: only the shard knows, so a token's write that cannot reach it gets `INDOUBT`. The price is that such a session can do nothing else
until the shard is back. Reads still get `TRYAGAIN`. We thought of trusting the connection that the token was issued on, but a pool may use that one for the repeat.

**Options for the late attempt.** The figures assume the main job on tokens: 3 million sessions, 128 shards, and about 28,000 writes a second on each. Only the last was built.

| Option | Why not |
| --- | --- |
| Treat every `DO` as a `RETRY` | Each reply waits for a commit, which is what the system exists to avoid |
| Never release a receipt | Trades take a session to most shards: up to 384 million receipts of 90 bytes for the live sessions, and 57 times as many over a day of churn |
| Release after a while, and raise the horizon | A late attempt and the honest request of a player who was idle carry equally old tokens. Both would be refused |
| The same, but answer an old token `INDOUBT`, so that a live caller sends `RETRY` | Safe, but idle players get errors with no fault |
| Keep each session's number on a home shard, and ask it about old tokens | Safe. It adds a second shard to such writes, and a protocol to decide when the first may forget |
| Drop a command whose connection has closed | It would stop most real cases, but the close may come after the command, or never |
| Leave a small *tombstone* for a bounded time | Chosen |

A tombstone is 16 bytes: 80 bits of the session's id, and the number that it has moved past. They fill tables of 28,672, which are dropped whole, so there is no sweep,
no long rehash and no log entry for an expiry. Each table knows its highest stamp, and every attempt at a request has the same stamp, so a busy session looks only in the
newest one or two. The log entry that removed the receipt now makes the tombstone. A shard keeps tombstones for 30 s at least, and beyond that up to 4 MiB of them, about 200,000. A quiet cluster
therefore keeps them until the token expires, and then the horizon takes over.

**Measured** on `Receipts` alone, at 13c9553 and 7906764, in release builds. A loop made 28,000 writes a second in 50 ms versions, for sessions drawn from 3 million, and released
each half a second later. That is the worst case, with a new tombstone for every write. Instructions are cachegrind's, as the difference between 40 and 60 simulated seconds.

| For each write | Before | After |
| --- | --- | --- |
| Instructions, token | 1,650 | 2,104 |
| Instructions, slot | 205 | 215 |
| Bytes logged, token | 55.7 | 61.6 |
| Bytes logged, slot | 0.6 | 0.6 |
| Resident for the shard | 4.8 MiB | 21.8 MiB |

Over 128 shards that is 2.1 GiB, which snapshots also carry, and 1.6 billion instructions a second. It does not count cache misses, and the whole job has not been run on tokens.
A wrong guess: the profile showed a `memcpy` for each byte that postcard writes, but a writer of our own saved only 22 instructions, and was not kept.

**What cannot be made safe.** A repeat whose other attempt ran first is always right. Three cases remain in which that attempt is *still on its way*.

1. It arrives after the tombstone has gone. It runs again. The table above says why they cannot all be kept.
2. The repeat was answered and then lost in a rollback. The session is told, but the token that both attempts carry has lost nothing. The late one is then just like
   the next request of a session that slept through the rollback, and the only machine that knew better is dead. It runs, once, though it was reported lost. This is why a `RETRY`
   waits for its commit. Having `ACK` write a tombstone would narrow the gap but not close it, and would need the shard that has just failed.
3. The repeat got `OOM`, and memory was freed before the other arrived. `OOM` gives no new token, so refusing that attempt would refuse the application's own next try.

The model in `dpr/tests/model/retry.rs` proves the rule with the first two as stated exceptions, and shows that each is real. So the documents still say to turn resending off.
