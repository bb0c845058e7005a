# B58. Reads behind a write outlasted the timeout of go-redis

**Found by** an independent check of stock clients, on real processes, in six pipelines of six. The last landed version has it too.

**How it showed.** One node was cut off for 7 s. Default go-redis sent the fast or durable port an `RPUSH` for a sound shard, followed by four `KEYS`, 300 `GET`s of large values, or 30,000 `MGET`s.
The replies took over 5 s, so the library sent the pipeline again. The call gave no error, and the `RPUSH` was committed twice. That breaks P37.

**Cause.** The fixes for [B54](bug-B54-go-redis-repeats-a-long-pipeline.md) and [B57](bug-B57-go-redis-on-the-plain-ports.md) only kept writes from starting late on these ports. Each later command still got a quarter
of the timeout, and one that was held back got all of it again. That is harmless if every reply restarts the library's timeout, but go-redis has one for the whole pipeline.

**Fix.** Once a pipeline of go-redis has written, it has a cutoff, one and a half timeouts after its start (`plain_cutoff` in `gateway/silence.rs`). No part is sent after that, no request has a later deadline,
and no reply waits longer for its commit. Other clients have no cutoff.

**Tests.** `reads_behind_a_write_of_go_redis_end_within_its_one_timeout` and `a_write_of_go_redis_that_starts_late_ends_within_its_one_timeout` in `crates/server/tests/gateway/silence.rs`. Both failed before the fix.
The independent check's case then ran no write twice, and each call ended within 4.7 s.
B57's test expected a write's result 5 s after its pipeline began, which is this bug. It now keeps its pipeline open with reads, and the second new test has its stream of writes.

**Cost.** On these ports, as on the session port, the reads of a go-redis pipeline that has written get `TRYAGAIN` after 4.5 s, even with no fault and a longer timeout in the library.

**An independent attempt.** A check ran 84 more pipelines through a cut, and each wrote once. Two other shapes showed [B59](bug-B59-read-before-a-write-outlasts-go-redis.md).
The independent check agreed that B57's old test was wrong, and found that the new one asserts as much. But the cutoff would probably make it pass even without B57's own fix.
