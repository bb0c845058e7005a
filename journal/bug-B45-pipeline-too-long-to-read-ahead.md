# B45. redis.asyncio sends a pipeline again that is too long to read ahead

**Open**, for a pipeline that does not fit a temporary file either. The author of the fix for [B42](bug-B42-slow-pipeline-is-sent-again.md) found it by reading. It was later shown on real processes.

**How it showed.** Default `redis.asyncio` sent 200,000 commands, 190 MB in all, to the session port of a sound cluster on a busy machine. It returned with no error, and its 20,000 `RPUSH`es left 32,623 elements.
The script of [B49](bug-B49-slowed-libraries-take-the-room.md) showed it with 37 MB, beside three long pipelines.

**Cause.** The gateway reads at most 64 MiB ahead into memory, and less while other connections hold its thread's room. The rest was read as fast as commands ran.
If that takes over 5 s, the client sends the whole pipeline again, and its start runs twice.

**What was fixed.** What a slowed library sends past that room goes to an unlinked temporary file (`gateway/spill.rs`). The rest of the gateway sees only a longer socket buffer. Helper threads use the disk, so it cannot hold up other clients.
Each command then ran once in pipelines of 190 and 450 MB, also with TLS, with long replies, and with a 2 s pause of the coordinator or a killed worker. B49's script passed too. Through a 12 s pause, commands failed and none ran twice.

**Tests of that.** `a_library_can_write_more_than_fits_in_memory_and_all_of_it_runs_in_order`, in `gateway/driver.rs`, failed before the fix. `a_full_file_takes_a_piece_for_each_that_leaves_and_keeps_their_order` is in `gateway/spill.rs`.

**What failed.** The first version only appended to its file, and stopped reading when that was full or its disk was frozen. The blocking redis-py then waited for the whole file to drain, timed out and wrote twice, which it had not done before.
So each piece that leaves the file now lets another in. The blocking client then ran each command once with 1.3 GB, and with a disk that was frozen, nearly full or missing.

**What was not chosen.** The gateway could refuse the excess, but the blocking client has a timeout for each piece, and such pipelines work for it. The two clients were recorded as they connected, and send the same bytes.
Only the blocking one sends `CLIENT SETINFO` before the command ahead of it is answered. To see that, the gateway would delay every asyncio connection, and would still mistake a blocking client that was slow.
No reply can stop the repeat, since the client reads none until it has written all, and it retries after any kind of close.

**Cost.** A gateway may hold 1 GiB of clients' commands in `$TMPDIR`, or else `/var/tmp`, but no more than a quarter of the space that is left there. If that disk's writes stall, it may hold as much again in memory.
If a file cannot be read back, its connection is dropped, and if reading it stalls, its client hears nothing. Any library may then repeat its pipeline. Neither of those two was run.

**What is left.** Every store has a bound. A file takes 512 MiB, and 16 connections of a thread can have one. Past those bounds, or with no room on that disk, or while it stalls, the client is slowed as before.
With the disk frozen, `redis.asyncio` was seen to repeat its pipeline.

**What to do.** Keep a pipeline well under 512 MiB and leave room for it, or [turn retries off](../clients/stock/README.md).

**Test.** `a_library_can_soon_write_a_pipeline_that_is_too_long_to_read_ahead`, in `crates/server/tests/gateway/intake.rs`, has no file, and is expected to fail.
