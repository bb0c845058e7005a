# E161. A token expires while its own blocking command waits

**Who found it.** The independent check of the core, on 3dcb6e1e.

**How it showed.** `SESSION DO token BLPOP jobs 0` got `BADTOKEN` once it had waited for `session_ttl`.

**Cause.** Each look judged the token's age anew.

**Fix.** Its age is judged only when the command comes. Shards would soon refuse its stamp too, so the gateway renews it for its own use. It does so only when a look that began after the expiry has found nothing.
By then the command has not run anywhere, and no other attempt can start.

**Test.** `E161_a_token_expires_while_its_blocking_command_waits.py` in `tests/bugs/cases`. Also `a_token_does_not_expire_while_its_command_waits` in the gateway's `blocking.rs`.

**Cost.** The client's own copy still expires. If the connection breaks after that, its retry gets `BADTOKEN`, and cannot fetch a reply that was lost.
