# A163. A halt ends with its connection, so a credit that is sent again runs alone

An independent check found it on 06706720.

- **Promise:** P96, "a client that reconnects unseen makes no gap". Also P8.
- **Trigger:** default ioredis on the session port sends each debit and its credit together, as two calls. A stall of 4.5 s halts the session. Then the gateway is killed.
- **How it shows:** a debit is refused for the halt, and never runs. Its credit is confirmed.
- **Cause:** the two refusals can leave separately, and the connection breaks between them. ioredis sends only the unanswered credit again. `Conversation::new` (crates/gateway/src/conversation.rs) begins with no halt, so it runs.
  Withholding replies covers a debit that had a result, but not one that had an error.
- **Repeated:** 6 of 7, each within three kills. With no stall, eight kills made no gap.

**The new connection shows nothing.** A proxy cut a halted connection behind the debit's refusal, and the credit ran. So no process need die.
ioredis 6.2.0 then sent 271 bytes: `hello 3`, two `client SETINFO`, `client MAINT_NOTIFICATIONS`, `info` and `INCRBY a 30`. A new client whose first call was that credit sent the same 271.

| Option | Outcome |
| --- | --- |
| Begin halted if ioredis's first data command is a write within a second of its handshake | Built. The lone credit got `INDOUBT`, but so did a sound client's first write, and `test_a_refused_credit_does_not_make_its_debit_run_again` failed. Dropped |
| Record the halt where the next gateway finds it | Not built. The record must commit before the refusal leaves, and a session halts just when commits fail. It could name only a host, so it would halt that host's other clients too |
| Close the connection in place of refusing | Not built. ioredis would repeat debits that are in doubt, so a mere stall would run them twice |
| Hold refusals until the client pauses | Not built. A connection can break at any byte, so it only narrows the race |

**The advice, under such a cut.** With `maxRetriesPerRequest: 0` both calls fail and neither runs. A chain in one `pipeline()` ran whole in 4 of 4.
"Use a chain" alone was wrong: as four separate calls, its credit ran twice in 3 of 4 ([B27](bug-B27-repeated-exec-told-not-run.md)).

**Fix.** The session port now [refuses the writes](710-refusing-libraries-that-resend.md) of such a library until `SESSION BEGIN`, so no new connection runs what is sent again.

**Test.** `A163_a_credit_is_sent_again_without_its_failed_debit.py` in `tests/bugs/cases`, and `resenders.rs` in the gateway's tests.
