# B28. A gateway could be silent for two timeouts, so a stock client wrote twice

**Found by** an independent check of the clients, on real processes. The author of the fix found three siblings by reading, and showed each with a test.

**How it showed.** Default redis-py sent one pipeline to the durable port: an `INCR` for each of two nodes, and 40 `GET`s of 1 MB. The first node froze, and the rollback came 2.5 s later.
No byte came for over 5 s, so redis-py sent the pipeline again, and the `INCR` on the sound node ran twice (P37, P38).

**Cause.** Each reason to give a command more time counted from the present, and none looked at how long the client had already heard nothing.

| With a timeout of 3 s | First reply | Now |
| --- | --- | --- |
| Commands that are held back behind large replies get their whole time again. So did the first command, when a rollback put it back in its lane | 5.5 s | 3 s |
| A shard answers late that a reply is too long. On the fast and durable ports, the wait for room had a timeout of its own | 5.9 s | 3.65 s |
| A rollback every 0.4 s takes a durable write, which earns a quarter of the timeout each time that it runs | None in 12 s | By 3.75 s |
| On the session port, a reply that awaits its commit also waited for a request that was in flight for a much later command | 6.55 s | 3.55 s |

**Fix.** A plain command at the front is due at most a timeout after it came or the client last had a reply to read, and a quarter more if its shard has just answered (`Extension` in `gateway/plain/lanes.rs`). That replaces the timer for room.
On the session port, a command that is due over a quarter of the timeout after the oldest withheld reply waits until that reply is settled.

**Tests.** `crates/server/tests/gateway/silence.rs` has one for each row, and all four failed before the fix. A fifth checks that commands which were held back still get their time. The independent check's script now gets its replies after 3 s, and the counter is 1.

**Cost.** The first command waits less long for room if it has already waited for its shard. A library's stream of commands on the session port pauses for a commit that takes over a quarter of the timeout.

**What is left, by reading.** One command with many parts, such as `KEYS` or a long `MSET`, has no limit while its shards answer within each quarter of the timeout, even if rollbacks make them start again. A limit would fail a large one with no fault at all.
On the session port the quarters for room, for a second request and for the commit can add up, if each of those ends at its last moment. The fixes for [B36](bug-B36-sweep-at-the-front.md) and [B40](bug-B40-rollbacks-put-off-a-split-command.md) ended both.

**An independent attempt.** A check made the quarters on the session port add up on real processes: [B33](bug-B33-quarters-add-up-on-the-session-port.md).
