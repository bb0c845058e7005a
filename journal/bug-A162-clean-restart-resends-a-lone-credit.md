# A162. A clean restart makes ioredis send a credit again without its debit

An independent check found it on 06706720.

- **Promise:** P96, "a client that reconnects unseen makes no gap". Also P8 and P167.
- **Trigger:** default ioredis on the session port sends a debit and its credit under `Promise.all`, from a timer, with 1 KiB or more in a trade. Its node is stopped and started. There is no fault.
- **How it shows:** the debit gets `INDOUBT` and never runs. Its credit is committed.
- **Cause:** a stopping connection holds back its last four bytes until its client pauses. `Stopping::end_turn` (crates/gateway/src/stopping.rs) looks at `closes_at` only after a pause, so a client that keeps sending is never released.
  The gateway exits at `STOP_TIMEOUT` with the end of the last refusal unsent. That is a credit's, so ioredis sends only the credit again, and the new session has not halted.
- **Repeated:** 3 of 3. With trades of 100 bytes, 0 of 2.

**Fix.** ioredis, iovalkey, node-redis and Lettuce repeat only what is unanswered, so a stop need refuse them nothing. From the fourth second, their connection closes as soon as all its commands have started.
If it has a backlog all through that second, that is refused as before.

| Option | Why not |
| --- | --- |
| Only close at the ninth second, with every reply | The session has halted by then, so a debit and a credit on either side of the close are still parted |
| Close these libraries at once | It cuts a long pipeline that would have ended in time, and ioredis rejects the rest of that |
| Also close with a backlog unanswered | It was built, and caused [A164](bug-A164-clean-restart-cuts-a-pipeline.md) |

**Cost.** A pipeline of these libraries that is still being sent after 4 s may be cut, where it was refused after 5 s.

**What is left.** A connection that names no such library, or has a backlog, a watch or an open transaction at the fifth second, is still refused from then.
Its session halts, as after a fault, so [A163](bug-A163-halt-ends-with-its-connection.md) can part the pair that straddles the close.

**Tests.** `a_library_that_keeps_its_replies_and_never_pauses_is_let_go_before_any_refusal` in the gateway's tests, and
`A162_a_clean_restart_sends_a_credit_again_without_its_debit.py` in `tests/bugs/cases`.
