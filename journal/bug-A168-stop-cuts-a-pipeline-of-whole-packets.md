# A168. A stop cuts a pipeline whose commands exactly fill its packets

An independent check found it on ba60c7f0. [A162](bug-A162-clean-restart-resends-a-lone-credit.md)'s fix brought it in, and [A165](bug-A165-clean-restart-cuts-an-arriving-pipeline.md)'s left it.
A162's fix stays, since that bug took only steady trades and a restart.

- **Promise:** P96, "a client that reconnects unseen makes no gap".
- **Trigger:** A165's, with commands of 181 bytes, eight of which fill a packet.
- **How it shows:** about 5,200 of 9,700 debits run, and the credit behind them commits.
- **Cause:** `Stopping` (crates/gateway/src/stopping.rs) takes eight pieces in a row that end between commands for a stream of separate commands.
- **Repeated:** 2 of 2. It holds with 182 bytes, and on 06706720. No further fix was tried.

**Fix.** The session port now [refuses the writes](710-refusing-libraries-that-resend.md) of such a library until `SESSION BEGIN`, so no new connection runs what is sent again.

**Test.** `A163_a_credit_is_sent_again_without_its_failed_debit.py` in `tests/bugs/cases`, and `resenders.rs` in the gateway's tests.
