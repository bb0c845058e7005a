# B59. A read before the first write still outlasted the timeout of go-redis

**Found by** the independent check of the fix for B58, on real processes. The author of that fix had suspected it, and it is older than that fix.

**How it showed.** One node was cut off for 9 s. A long pipeline of default go-redis had two reads for its shard, far apart, and then a write for a sound one.
On the fast and durable ports the write was committed twice, with no error, in eight pipelines of eight. That breaks P37.

**Cause.** Only a pipeline that has written has a cutoff. The second read was sent 3 s in, with a whole timeout. The write then started, and its reply waited behind that read until the library had sent everything again.

**Fix.** Once a whole timeout no longer fits before the cutoff, a pipeline's first write waits until the commands before it are answered (`must_first_write_wait` in `gateway/silence.rs`). If that takes too long, it is refused, as before.

**Tests.** `no_write_of_go_redis_starts_behind_a_read_that_could_outlast_its_one_timeout`, in `crates/server/tests/gateway/silence.rs`, failed before the fix. The test after it shows that such a write still runs if the reads are answered.
The independent check's two scripts then ran no write twice, in 38 pipelines.

**Cost.** A first write that comes over 1.5 s into a pipeline of go-redis waits for the reads before it. Other clients are not affected.
