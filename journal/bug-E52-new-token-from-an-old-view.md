# E52. A gateway that has long been cut off gives new tokens that are already too old

**Open.**

**Found by** the tester of the fix for [E50](bug-E50-old-view-sets-a-stamp-back.md), on real processes. It is older than that fix.

**How it shows.** A gateway was cut off from the workers for longer than receipts live: 22 s with a session TTL of 2 s, and over a day by default. It still answered `SESSION NEW`.
That token's first write, at a healthy gateway, got `BADTOKEN`. Nothing is lost or run twice.

**Cause.** `new_token` in `crates/server/src/gateway/session.rs` stamps a token by a view of any age, and there is no earlier token to take a stamp from. The shard finds that stamp below its horizon.

**Why it is open.** No fix was run. One was weighed by reading: to hold `SESSION NEW` once the feed has been silent for long. It must still be answered at once in an outage of seconds,
and a token that is made just before any such limit has little of its life left. Silence also does not measure the view's age, since a worker that is cut off too sends its old view to each new subscriber.
Other changes near the clock had just caused worse bugs than this, and there was no time to test one well.

**Test.** `no_new_token_is_stamped_by_a_view_that_is_older_than_any_receipt` in `crates/server/tests/gateway/tokens.rs` is expected to fail. It shows that the token is given, and has no real shard to refuse it.

**What to do.** Start a new session at a gateway that reaches the workers.
