# B140. On the fast port, the start of a long pipeline runs several times

**Fixed.** It was what the fix of [B88](bug-B88-long-pipeline-runs-many-times.md) left. It was [called a limit](721-three-wrong-answers-that-are-limits.md#b140), until an independent review called that a choice.

- **How it showed:** with no fault, default `redis.asyncio` sent an `INCR` and 20,000 slow scripts of 16 kB to the fast port. Its write timed out after 5 s, and the `INCR` ran nine times.
- **Cause:** only the session and durable ports read on and refused the excess. The fast ports slowed the client.
- **Fix:** they refuse it too, for the libraries that are known to repeat. The error says what to do ([1031](1031-what-a-stock-client-repeats-or-loses.md#a-long-pipeline)).
- **Cost:** the blocking redis-py gives the same name, so its long loads are refused too, unless its client's name begins with `no-resend`. In a flood of over 512 such connections on one thread, the rest are still only slowed.
- **Tests:** the case of B140, `a_library_that_would_send_a_pipeline_again_has_its_excess_refused` and the test behind it.
