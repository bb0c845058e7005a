# B45. A library sends a pipeline again that is too long to read ahead

**Open, after a fix that was undone.** The author of the fix for [B42](bug-B42-slow-pipeline-is-sent-again.md) found it by reading. It was later shown on real processes.

**How it shows.** Default `redis.asyncio` sent 200,000 commands, 190 MB in all, to the session port of a sound cluster on a busy machine. It returned with no error, and its 20,000 `RPUSH`es left 32,623 elements.
The script of [B49](bug-B49-slowed-libraries-take-the-room.md) showed it with 37 MB, beside three long pipelines. Default go-redis repeats a pipeline of four million commands too.

**Cause.** The gateway reads at most 64 MiB ahead into memory, and less while other connections hold its thread's room. The rest is read as fast as commands run.
If that takes over 5 s, the client sends the whole pipeline again, and its start runs twice.

**What was built.** In c44f6a8, what a slowed library sent past that room went to an unlinked temporary file of up to 512 MiB. Each command of `redis.asyncio` then ran once in pipelines of 190 and 450 MB.

**Why it was undone.** It only moved the bound, and a tester showed three new bugs on real processes, each in every run.

- go-redis finished writing sooner, so its timeout for the replies began sooner. It then ran a pipeline four times that had run once before.
- If the file's disk failed, the blocking redis-py repeated its pipeline with no error.
- A gateway that was killed while that disk was frozen did not come back.

**What was not chosen.** The gateway could refuse the excess, but the blocking client has a timeout for each piece, and such pipelines work for it. The two clients were recorded as they connected, and send the same bytes.
Only the blocking one sends `CLIENT SETINFO` before the command ahead of it is answered. To see that, the gateway would delay every asyncio connection, and would still mistake a blocking client that was slow.
No reply can stop the repeat, since the client reads none until it has written all, and it retries after any kind of close.

**What to do.** Keep a pipeline well under 64 MiB, or [turn retries off](../clients/stock/README.md).

**Test.** `a_library_can_soon_write_a_pipeline_that_is_too_long_to_read_ahead`, in `crates/server/tests/gateway/intake.rs`, is expected to fail.
