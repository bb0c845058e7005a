# B42. With no fault, redis.asyncio sent a long pipeline again

**Found by** an independent check of the clients, on real processes. 253b789 does it too.

**How it showed.** Default `redis.asyncio` sent 300,000 `RPUSH`es, 39 MB in all, to the session port of a sound cluster on a busy machine. It returned with no error, and the lists held 1,415,629 elements.

**Cause.** That client has 5 s for the whole write of a pipeline, and then sends it all again. The gateway read far ahead only when commands had stalled ([B5b](bug-B5b-outage-stops-reading.md)).
These advanced by a few MB a second, which is no stall, but is too slow for that client.

**Fix.** A connection that names its library is also read far ahead from one second after it was first slowed (`gateway/intake.rs`). That second starts again only when all is answered,
since on the durable port the input can empty at each commit.

**Test.** `a_library_can_soon_write_a_long_pipeline_that_runs_slowly_but_never_stalls` in `crates/server/tests/gateway/intake.rs`. Before the fix its write took 15 s.
The independent check's script then ran each command once, in two runs of 300,000 commands and one of 450,000. They took 16 to 33 s.

**Cost.** A library that writes faster than its commands run now has up to 64 MiB of them held in the gateway, within the thread's old bound. A command's time runs from when it is read.
So one that is held there for the whole timeout has only a quarter of it left for a fault.
Both costs proved to be bugs, [B49](bug-B49-slowed-libraries-take-the-room.md) and [D60](bug-D60-short-stall-fails-a-long-pipeline.md), and their fixes replace them.

**What is left.** A pipeline that does not fit is the open bug [B45](bug-B45-pipeline-too-long-to-read-ahead.md).
