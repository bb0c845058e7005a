# E60. A native client that has long been cut off hands over a token that is too old to write with

**Fixed** by [entry 204](204-tokens-age-by-uptime.md). A token's date and its stamp now come from one view, so a token is either good for a write or expired for every command. What follows was written while it was open.

**Found by** reading, as what the fixes of [E50](bug-E50-old-view-sets-a-stamp-back.md) and [E52](bug-E52-new-token-from-an-old-view.md) left, and then shown on real processes.

**How it shows.** A C client with the peer secret was cut off from the workers for 25 s, with a session TTL of 5 s, while others wrote. It then handed a new session over.
A gateway answered `SESSION INFO` for that token, but its first write got `BADTOKEN`. That breaks P32. A token from 3 s into the cut ran its write. Nothing was lost or run twice.

**Cause.** `Session::token` stamps the token by the client's view, however old that is, and the shard finds that stamp below its horizon.
By default the view's age and the token's idle time must add up to over a day and ten minutes.

**Why it is open.** Three fixes were weighed by reading.

- To wait for a newer view, as a gateway does, would break the C library's word that `tidemark_token` does not wait.
- To refuse once the view is older than the margin would refuse in every outage of over ten minutes too, when the stamp is good. A game server that had to stop then could not hand on its sessions, and nobody would learn what became of their uncommitted writes. That is more common than this bug, and worse.
- A gateway cannot give the token a newer stamp as it runs the write, since every attempt at one request must have the same one. A fix would need a step that only renews a token.

The refusal was built in two forms, and run with the C library and a TTL of 5 s. Both also refused when the client was not cut off, and only the coordinator was stopped.
With the margin as its limit, it refused after an outage of 12 s. With the receipts' whole life as its limit, it refused after one of 25 s, and still gave a token after a cut of 14 s. Neither was kept.
That client lacked the peer secret, so these runs do not show which tokens a gateway would have run.

**Test.** `no_session_is_handed_over_with_a_stamp_that_is_older_than_any_receipt` in `crates/client/tests/sessions.rs` failed until then.

**What to do.** The token can still be used to wait for its session's writes. Then start a new session.
