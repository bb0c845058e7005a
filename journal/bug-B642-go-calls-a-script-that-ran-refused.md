# B642. Go calls a script that ran refused

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** a script wrote, and returned an error that began with a space. `Do` gave a `RefusedError`, which means that it did not run.
- **Cause:** `isOutcome` took an empty code for no reply.
- **Fix:** it asks whether there was a reply. `ChainOnce` likewise no longer calls `OOM` a refusal, since an earlier call may have run.
- **Test:** `TestOnlyAnIdempotentCommandIsSentAgain`.
