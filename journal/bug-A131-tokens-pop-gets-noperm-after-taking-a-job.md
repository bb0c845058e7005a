# A131. A token's blocking pop gets `NOPERM` although it has taken a job

An independent check found it.

**The promise.** P29: a command that got `NOPERM` has no effect. P68: "not run" is said only when it is known.

**How it shows.** A named user sends `BLPOP` through the Python library. It takes a confirmed job, and that is committed, but the shard's replies do not reach the gateway for 4 s.
Meanwhile the user loses the right to that key. The call is refused with `NOPERM`, nothing is left in doubt, and the job is gone. It does so every time.
In the same scene a token's `INCR` gets `INDOUBT`, and a plain `BLPOP` gets its job.

**The cause.** `outlasts_token_look` swallowed a look's `InDoubt`, and did not remember it. The next look's refusal then became the answer to the whole command. A token's pop is not put back.
A token that expired meanwhile could have given `BADTOKEN` in the same way.

**The fix.** The command remembers that a look may have written. Any later refusal that says "not run" is then `INDOUBT`. A redirection stays, since the client repeats the call under the same token, and so does `ROLLBACK`.

**The cost.** The doubt lasts even if a later look finds nothing, since the first may yet arrive. Such a command gets `INDOUBT` where `NOPERM` would usually be true.

**Tests.** `A131_a_tokens_pop_gets_noperm_after_taking_a_job.py` in `tests/bugs/cases`, and `a_tokens_pop_that_may_have_run_is_in_doubt_once_it_is_forbidden` in the gateway.
