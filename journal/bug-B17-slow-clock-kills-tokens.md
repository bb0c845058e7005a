# B17. A gateway whose clock is over a day behind kills live tokens

**Open.**

**How it shows.** A session sends one command through a gateway whose clock is behind by more than `--session-ttl`. Every gateway with a right clock then calls its
new token expired, and so does that one once its clock is put right. The session cannot learn what became of its uncommitted writes.

**Cause.** Each token is dated by the wall clock of the gateway that made it, even if the token before it had a later date (`wire/src/token.rs`).

**What would fix it.** Keeping the later date was considered and rejected. After a clock that was ahead, the token's replies would not age between commands until
that date came, which breaks the bound on what a rollback loses. Nor does it help a session that began at that gateway. Expiry should go by the token's stamp, as
receipts do. Gateways would need to be told how old a stamp is, and that was not built.

**Test.** `a_token_in_use_outlives_a_gateway_whose_clock_is_far_behind` in `crates/wire/tests/encodings.rs` is expected to fail.
