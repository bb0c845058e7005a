# A167. A stop runs out of time to refuse a pipeline, and what is behind it runs

An independent check found it on 95dc975a. It is older than A162's fix.

- **Promise:** P96, "a client that reconnects unseen makes no gap".
- **Trigger:** as in [A164](bug-A164-clean-restart-cuts-a-pipeline.md), but the backlog's refusals are not all delivered by the tenth second. On a busy machine that case's own pipeline can be enough.
- **How it shows:** the gateway logs `with replies still undelivered`. Most debits never run, and the credit is committed.
- **Cause:** the gateway exits at `STOP_TIMEOUT`. ioredis drops the rest of the pipeline, and sends the credit again in a new session, as in [A163](bug-A163-halt-ends-with-its-connection.md).
- **Repeated:** 3 of 7 with 500,000 debits, on a dev build and a busy machine.

**Fix.** The session port now [refuses the writes](710-refusing-libraries-that-resend.md) of such a library until `SESSION BEGIN`, so no new connection runs what is sent again.

**Test.** `A163_a_credit_is_sent_again_without_its_failed_debit.py` in `tests/bugs/cases`, and `resenders.rs` in the gateway's tests.
