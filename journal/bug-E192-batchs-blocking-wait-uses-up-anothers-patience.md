# E192. In a Python batch, a blocking wait uses up another call's patience

An independent check of [E183](bug-E183-blocking-wait-counts-toward-patience.md)'s fix found it.

- **Promise:** P236: each deferred call "returns or raises as the plain call would". A blocking command's "wait counts toward no timeout" (clients/README.md).
- **How it shows:** a batch has a `GET` whose shard is away for 5 s, and an `XREAD` that blocks for longer than the patience. The `GET` fails as unavailable, though its shard has long been back. Nothing is lost.
- **Repeated:** 3 of 3. If the `XREAD` blocks for 3 s, the `GET` is answered.
- **Cause:** a batch goes in rounds (`Client.run`), so a retry waits for the blocking call. `_attempts` moved its deadline on only for a call's own blocking.
- **Fix:** a session's patience and timeouts have a clock of their own. It leaves out the time from a call's result to the end of its round's last blocking command.
- **Cost:** none. A retry still waits for the round to end, and the batch could not have returned sooner than that.

**Test.** `E192_a_batchs_blocking_wait_uses_up_anothers_patience.py` in `tests/bugs/cases`.
