# B45. A library sends a pipeline again that is too long to read ahead

**Taken for a limit here, and later fixed as [B88](bug-B88-long-pipeline-runs-many-times.md).** The author of the fix for [B42](bug-B42-slow-pipeline-is-sent-again.md) found it by reading. It was later shown on real processes.

**How it shows.** Default `redis.asyncio` sent 200,000 commands, 190 MB in all, to the session port of a sound cluster on a busy machine. It returned with no error, and its 20,000 `RPUSH`es left 32,623 elements.
The script of [B49](bug-B49-slowed-libraries-take-the-room.md) showed it with 37 MB, beside three long pipelines. Default go-redis repeats a pipeline of four million commands too.

**Cause.** The gateway reads at most 64 MiB ahead into memory, and less while other connections hold its thread's room. The rest is read as fast as commands run.
If that takes over 5 s, the client sends the whole pipeline again, and its start runs twice.

**What was built.** In c44f6a8, what a slowed library sent past that room went to an unlinked temporary file of up to 512 MiB. Each command of `redis.asyncio` then ran once in pipelines of 190 and 450 MB.

**Why it was undone.** It only moved the bound, and an independent check showed three new bugs on real processes, each in every run.

- go-redis finished writing sooner, so its timeout for the replies began sooner. It then ran a pipeline four times that had run once before.
- If the file's disk failed, the blocking redis-py repeated its pipeline with no error.
- A gateway that was killed while that disk was frozen did not come back.

**What was not chosen.** The gateway could refuse the excess, but the blocking client has a timeout for each piece, and such pipelines work for it. The two clients were recorded as they connected, and send the same bytes.
Only the blocking one sends `CLIENT SETINFO` before the command ahead of it is answered. To see that, the gateway would delay every asyncio connection, and would still mistake a blocking client that was slow.
No reply can stop the repeat, since the client reads none until it has written all, and it retries after any kind of close.

**What to do.** Keep a pipeline well under 64 MiB, or [turn retries off](../clients/stock/README.md).

**An independent check.** That some pipelines are repeated stands, whatever the server does. Where that begins is our own choice, and is sooner than with Redis.
Default `redis.asyncio` 8.2 sent an `INCR` and then `SET`s of 1 kB, on a very busy machine, and was stopped after 40 s. The `INCR` ran this often:

| Pipeline | Redis 7.0.15 | Fast port | Session port |
| --- | --- | --- | --- |
| 50 MB, over a link of 5 MB/s | 7 | 8 | 7 |
| 190 MB, on loopback | 1 | 1 | 6 |

- *Read at the speed of the link, and refuse the excess.* This is the strongest objection, since a refusal is a true answer to both clients, and by reading it would mend the second row. It does nothing for the first.
  And with no fault it would fail every bulk load that gets 64 MiB ahead, from `redis-cli --pipe` or the blocking client, which the docs promise to run if their replies are small.
- *Run nothing until the pipeline has ended.* Nothing marks its end, a shared connection may never pause, and it needs memory without bound.
- *Know the second attempt by its bytes.* A loader that is killed and started again sends the same, and may reach another gateway.

**Test.** `a_pipeline_that_is_too_long_to_read_ahead_is_slowed_and_none_of_it_is_refused`, in `crates/gateway/tests/gateway/intake.rs`, pins the limit.
It replaces `a_library_can_soon_write_a_pipeline_that_is_too_long_to_read_ahead`, which was expected to fail.
