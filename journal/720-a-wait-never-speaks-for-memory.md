# A wait with no token never speaks for an answer from memory

**The problem.** On the fast port, `WAITAOF` covered its own connection's writes. But a client can part a wait from its writes: it sends only the unanswered commands again,
follows a redirection, or takes another connection of its pool. The new connection carries the same bytes as a new program's. Nine bugs confirmed a lost write in this way
(A32, A94, A97, A98, A126, A129, A130, A148 and A159), and each fix added a guess: three libraries' names, three timers, a probe of every shard, and a record of losses by host.

| Option | Evidence |
| --- | --- |
| Guess again | A148 stayed open after [391](391-a-wait-that-may-be-a-repeat.md) and [658](658-a-record-of-lost-writes.md). A client that gives no name needs no delay, as its case now shows on the old build |
| Doubt every first wait while a rollback is on record | Each new connection would get `ERR` for a day, and a pool's older connection could still confirm another's write |
| Cover the whole cluster | That shows what is committed now, and not that an earlier write survived |
| Refuse it on the fast ports | Chosen. A program that uses it fails on its first run, and not in its first fault |

**Why the durable ports may say yes.** Each plain result there was committed before it was given, on whichever connection. So the wait is true wherever it arrives, and needs no state.
A token's write is answered from memory on every port. The wait never covers it, and is refused on a connection that has carried one, so that old programs find out.
That lasts for the connection's life, since several callers may share it.

**The cost.** A batch of fast writes can no longer be confirmed at its end. A pipeline on the durable port shares its commits, and does the same job.
A fast write no longer updates a table of its connection's.

**A wrong guess.** We expected this to close [E123](bug-E123-lone-wait-with-no-limit-gives-up.md). Its cause is the limit on silence, which still cuts a token's wait short behind a large plain write.

## Tests that changed

| Test | Change |
| --- | --- |
| The gateway's `parted.rs`, seven tests of waits in `plain.rs`, and `a_wait_at_the_front_ends_in_time_if_a_write_has_run_behind_it` | Deleted, since no plain wait waits. `waits.rs` has the new rule |
| The other waits in `silence.rs`, and E123's two cases | They wait on a token, with the same times and sizes |
| The cases of A126, A129 (two), A130 and A159 | Merged into A148's, since nothing before a wait matters. That one now hides its library's name, and needs no delay. A94, A97 and A98 keep their scenes |
| Three planted bugs of the simulator | Deleted with the code that held them |
| The checkers in `crates/verify` and `outside` | They demand `ERR` on the fast port and 1 on the durable port. Their tests of reported losses went. A fast write is no longer proved by a wait |
| The simulator's check for a stuck connection | Unchanged. We first took away the 200 ms that it allowed for a wait. A seed with chains then failed on a silence of 1.33 timeouts, which the contract allows, so the old limit is back |
| `ports.rs` and `cluster.rs` in `crates/cli`, `test_ports.py`, `outside/ports.py` | They expect the new replies, or wait on a token |
| `load_keys`, and the cases of A78 (two), E151 and E204 | They used `WAITAOF` to set their scenes, and now wait in a session |
