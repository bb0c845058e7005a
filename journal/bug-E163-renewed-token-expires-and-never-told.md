# E163. A token that is kept alive by renewals is ended as idle, and never told of its loss

An independent check found it on real processes. The cause is from reading.

**How it shows.** P4: a session that returns within `session_ttl` is told exactly what it lost, and `SESSION ACK 1 token` renews a token.

A game server keeps an idle player's token alive by renewing it every second (`session_ttl` is 5 s here). The player's last write was lost with a machine. Every renewal succeeds, but after the retention the newest token gets BADTOKEN "idle for longer than the TTL", so the session is ended and never learns of its loss.

**Cause.** A renewal dates the token anew even if its session is Lost or Expired (dpr/src/session.rs, `acknowledge`, first arm), and leaves it in the old world-line. The leader forgets that world-line's cut as if every token from it had expired (leader/retention.rs).

**Fix.** A session that is found to have lost something notes that in the part of its last request, which a token already carries. It then needs no cut to tell of the loss. That covers a renewal, a repeated `ACK`, and a native session that is resumed and handed on. An `ACK` of a session that can no longer be judged is refused. To answer the renewal with `ROLLBACK` was the other choice, but programs that follow the guide do not expect that error there, and it would not have covered the native client.

**Cost.** The token of a session with a loss to tell is up to eight characters longer.

**Test.** `a_renewed_token_tells_of_its_loss_after_the_cut_is_forgotten` in `crates/dpr/tests/rules.rs`. On real processes: `E163_a_renewed_token_expires_and_is_never_told_of_its_loss.py` in `tests/bugs/cases`.
