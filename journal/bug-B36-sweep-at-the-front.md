# B36. A cluster-wide command at the front of a pipeline made a stock client write twice

**Found by** the independent check of the fix for [B35](bug-B35-sweep-holds-earlier-replies.md), on real processes, in three staged runs of three. It is older than that fix.

**How it showed.** Default redis-py sent `DBSIZE` and then `INCR` as one pipeline on the session port, while several workers were paused in turn. No byte came for 5 s, so it sent both again, and the `INCR` ran on both connections.

**Cause.** Each step had a deadline, and nothing bounded their sum. Each shard's visit got a new quarter of the timeout, and B35's limit applied only if an earlier reply was waiting. The author of the fix found these siblings by reading, and showed each with a test.

| With a timeout of 3 s | Before | Now |
| --- | --- | --- |
| A write is answered, and a slow cluster-wide command follows. redis-py repeats answered commands too | Counter of 2 on real processes | Error at 4.5 s |
| A write's reply is too long for its room, so more requests and the commit each get a quarter | Silent past 4.5 s | `INDOUBT` at 4.5 s |
| Behind a write, a token's reply has grown each time that it is asked for, on any port | No limit | Error at 4.5 s |
| A library gives up on a `FLUSHALL` and sends it again | The first went on | It stops |

Two more have their own entries: [B39](bug-B39-long-wait-in-a-pipeline.md) and [B40](bug-B40-rollbacks-put-off-a-split-command.md). `SCAN` is one visit, `RANDOMKEY` is a sweep like the others, and `INFO` waits for nothing.

**Fix.** One rule stands above the deadlines, for a connection that names its library (`gateway/silence.rs`). Once a pipeline has started a write without a token, the connection is never silent for over one and a half timeouts.
Until then there is no limit, but a write that has waited through a longer silence is refused.

**Tests.** `a_cluster_wide_command_at_the_front_lets_no_write_run_unanswered_for_five_seconds` and those after it in `crates/server/tests/gateway/silence.rs`. Four of them check that plain use is not limited.
On real processes, 16 workers were paused in turn so that a sweep took 6.5 s. The counter was 2 in three cases before the fix, and at most 1 after it. With a longer client timeout, a lone `KEYS` and a lone `FLUSHALL` still succeeded.

**Cost.** With no fault at all, a library's sweep of over 4.5 s fails if it follows a write in its pipeline, and a write that is pipelined behind it is refused. Either halts the session.
A sweep also counts as following a write for 3 s after a pipeline of 1 KiB or more, since the gateway cannot tell it from that pipeline's last piece.

**What was not chosen.** A limit for every sweep would fail a sound `KEYS`. Waiting for the client to hang up races with the reply, and cannot save a write that has already run. RESP2 has no byte that could keep a client waiting.

**What is left, by reading.** A lone `FLUSHALL` that outlasts its client's timeout is sent again, as with Redis. The gateway would have to fail every long one to prevent that.
A thread that is short of memory reads only 64 KiB ahead, so it does not know how long a write beyond that has waited. A connection that names no library, or sends `SESSION BEGIN`, has no limit.

**An independent attempt.** A check ran 452 random pipelines with idle gaps and slow readers, which got no new error, and found [B46](bug-B46-short-first-piece.md).
