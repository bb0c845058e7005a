# B57. B54 remained on the fast and durable ports

**Found by** the independent check of the fix for [B54](bug-B54-go-redis-repeats-a-long-pipeline.md), on real processes, in three runs of three.

**How it showed.** With slow workers, default go-redis sent 600,000 `RPUSH`es to the durable port. The lists then held 743,306 elements, of which 411,828 were distinct. That breaks P37.

**Cause.** A write was refused only if it had been due during the long silence. Input that is read ahead is given new time at each turn, so it never was. B54's test used only the session port, where one refusal halts the rest.

**Fix.** Once a pipeline of go-redis has taken too long, none of its writes starts, whenever it was read (`may_be_given_up` in `gateway/silence.rs`).

**Test.** `no_write_of_go_redis_starts_on_a_plain_port_once_its_pipeline_has_taken_too_long` in `crates/server/tests/gateway/silence.rs`, which failed before the fix.
The independent check's case then ran nothing twice in three runs. The call ended after 4.7 to 4.98 s, so little time was to spare.

**Cost.** That of B54, on these ports too. A pipeline that took 8 s to write and used to succeed now gets `INDOUBT` for its later writes. One that is too long to read ahead is the open bug [B45](bug-B45-pipeline-too-long-to-read-ahead.md).
