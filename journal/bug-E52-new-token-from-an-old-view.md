# E52. A gateway that had long been cut off gave new tokens that were already too old

**Found by** the independent check of the fix for [E50](bug-E50-old-view-sets-a-stamp-back.md), on real processes. It is older than that fix.

**How it showed.** A gateway was cut off from the workers for longer than receipts live: 22 s with a session TTL of 2 s, and over a day by default. It still answered `SESSION NEW`.
That token's first write, at a healthy gateway, got `BADTOKEN`. Nothing was lost or run twice.

**Cause.** The gateway stamped a token by a view of any age, and there is no earlier token to take a stamp from. The shard found that stamp below its horizon.

**Fix.** Receipts outlive tokens by a margin, which is the TTL again, between ten seconds and ten minutes. So a token has its whole life if the view that stamps it is no older than that margin.
With an older view `SESSION NEW` waits, and gets `TRYAGAIN` at its timeout. So does `SESSION ACK` of a token, which gave a new date to an old stamp.

A view's age runs from its last confirmation, which a worker that is cut off cannot give. A confirmation may itself have waited through a pause.
So after a gap of over 5 s, only one that the gateway has asked for counts (`note_current` in `crates/client/src/core/subscription.rs`).

**Tests.** `no_new_token_is_stamped_by_a_view_that_is_older_than_any_receipt` and the one after it, in `crates/server/tests/gateway/tokens.rs`. Both failed before the fix.
On real processes, with a TTL of 5 s, a gateway that had been cut off for 25 s gave a token whose first write got `BADTOKEN`. It now gives `TRYAGAIN`. It still gave a token after 3 s, and a good one once the cut had healed.

**Cost.** Once an outage has lasted for the margin, ten minutes by default, no gateway answers `NEW` or a token's `ACK`. A token's `ACK` also waits for an unconfirmed clock, as `NEW` has since [B23](bug-B23-new-leaders-clock-refuses-tokens.md).
Each client asks for one more confirmation after a gap of over 5 s. No message or format has changed.

**What is left.** By reading, a pause of under 5 s can hide that much of a view's age. A native client still hands a session over without waiting, which is the open bug [E60](bug-E60-native-token-from-an-old-view.md).

**An independent attempt.** A check tried 3,254 tokens under pauses and kills, and none was judged wrongly.
