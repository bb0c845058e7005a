# E163. A token that is kept alive by renewals is ended as idle, and never told of its loss

**Open.** An independent tester found it on real processes. The cause is from reading.

**How it shows.** P4: a session that returns within `session_ttl` is told exactly what it lost, and `SESSION ACK 1 token` renews a token.

A game server keeps an idle player's token alive by renewing it every second (`session_ttl` is 5 s here). The player's last write was lost with a machine. Every renewal succeeds, but after the retention the newest token gets BADTOKEN "idle for longer than the TTL", so the session is ended and never learns of its loss.

**Cause.** A renewal dates the token anew even if its session is Lost or Expired (dpr/src/session.rs, `acknowledge`, first arm), and leaves it in the old world-line. The leader forgets that world-line's cut as if every token from it had expired (leader/retention.rs).

**Test.** `E163_a_renewed_token_expires_and_is_never_told_of_its_loss.py` in `tests/bugs/cases`.
