# B45. redis.asyncio sends a pipeline again that is too long to read ahead

**Open.** The author of the fix for [B42](bug-B42-slow-pipeline-is-sent-again.md) found it by reading, and showed it in the gateway's test rig. The script of B49 later showed it with the real client, beside three long pipelines on a busy machine.

**How it shows.** The gateway reads at most 64 MiB ahead, and only 64 KiB while its thread holds 128 MiB of input. Since [B49](bug-B49-slowed-libraries-take-the-room.md), connections that have not stalled also share 64 MiB. The rest is read as fast as commands run.
If that takes over 5 s, default `redis.asyncio` sends the whole pipeline again, and its start runs twice.

**What was tried.** B42's fix covers every pipeline that fits. Memory is bounded, so past that the gateway must either slow the client or refuse commands.
Refusing them was considered, and not built. The blocking redis-py has a timeout for each piece, so such a pipeline works for it, and [the documents](../docs/gateway.md#long-pipelines) say that it will.
The gateway does not know which kind of timeout a client has, so it would have to fail those sound pipelines too.

**What to do.** Keep a pipeline well under 64 MiB, or [turn retries off](../clients/stock/README.md).

**Test.** `a_library_can_soon_write_a_pipeline_that_is_too_long_to_read_ahead`, in `crates/server/tests/gateway/intake.rs`, is expected to fail.
