# B54. With no fault, go-redis ran a long pipeline up to four times

**Found by** an independent check of the clients, on real processes. 253b789 does it too.

**How it showed.** Default go-redis v9.22.0 sent 300,000 `RPUSH`es to the session port of a healthy cluster, on a busy machine. In one run the call gave no error, and the lists held 765,599 elements. That breaks P2.

**Cause.** That library has one timeout of 5 s for all of a pipeline's replies, and then sends it again. The gateway [bounded only the silence](../docs/clients.md#timeouts) between two replies.

**Fix.** For a connection that names go-redis, only a pipeline's last reply ends the silence (`gateway/silence.rs`). So the writes that have not run after 4.5 s are refused.

**Test.** `go_redis_has_every_reply_to_a_pipeline_of_writes_within_its_one_timeout` in `crates/server/tests/gateway/silence.rs`, which failed before the fix.
The independent check's case then gave `INDOUBT` after 4.7 s in two runs of two, and nothing ran twice. Pipelines that fit in the time were unchanged, up to three million commands on the fast port.

**Cost.** A go-redis pipeline of writes that needs over 4.5 s fails, even if its client has a longer timeout. `SESSION BEGIN` lifts that on the session port.
The refusals have half a second to reach the client. If there are too many for that, the library still repeats the pipeline, as it does with Redis.
