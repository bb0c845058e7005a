# E50. A client that had long been cut off gave a live session a token that was too old

**Found by** an independent check of the native clients, on real processes.

**How it showed.** A client had been cut off from the workers for longer than receipts live. It resumed a gateway's fresh token, and gave the next. The first write with that token got `BADTOKEN`. Nothing was lost or run twice.

**Cause.** A new token took its stamp from its writer's view, and dropped the newer one of the token before it. The shard found that stamp below its horizon.

**Fix.** A token's stamp is never older than that of the token it follows (`Basis` in `crates/wire/src/token.rs`). That is safe, since the cut had already reached it. Gateways write their tokens by the same function.

**Test.** `a_client_whose_view_is_old_does_not_set_a_tokens_stamp_back` in `crates/client/tests/sessions.rs`. It failed before the fix. The write of the independent check's case now runs.

**Cost.** None. The format is the same.

**What is left.** By reading, a session that such a client makes itself, and hands over, still gets the old view's stamp. Its first write is refused, and it has run nothing since the link was cut.

**An independent attempt.** A check acknowledged a token at a gateway that had long been cut off, and it ran in three runs of three. A new token from such a gateway was still too old.
