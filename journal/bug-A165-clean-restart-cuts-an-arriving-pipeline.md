# A165. A clean restart cuts a pipeline that is still arriving, and runs what is behind it

An independent check found it on 95dc975a. [A162](bug-A162-clean-restart-resends-a-lone-credit.md)'s fix brought it in, and [A164](bug-A164-clean-restart-cuts-a-pipeline.md)'s left it.

- **Promise:** P96, "a client that reconnects unseen makes no gap".
- **Trigger:** ioredis sends a long pipeline of debits, and a credit behind it, over a link that is slower than the gateway. Its node is stopped and started.
- **How it shows:** about half of the debits never run, and the credit is committed.
- **Cause:** from the fourth second to the fifth, `Stopping::end_turn` closes the connection as soon as all its commands have started. That is so within a pipeline too, whenever a packet ends with a command. ioredis drops the rest, but sends again what is behind it.
- **Fix:** The early close now needs eight pieces of input in a row that end between commands, as a stream of separate commands gives. A pipeline whose commands' length divides its packets' could still pass that.
- **Repeated:** 6 of 6, at 1 to 20 Mbit with packets of 1,500 bytes. It held once with segmentation offload. Before that fix the credit was refused too, in 5 of 5.

The session port has since [refused ioredis's writes](710-refusing-libraries-that-resend.md). The fix stays for node-redis, which the case now uses.

**Test.** `A165_a_clean_restart_cuts_a_pipeline_that_is_still_arriving.py` in `tests/bugs/cases`.
