# E46. `tidemark_resume` blocks for a whole outage

**Who found it.** An independent check of the clients.

**How it showed.** The header says that the call does not wait. With the coordinator paused and an expired token, it returned after 10 s, when the coordinator did, though `timeout_ms` was 200.

**Cause.** Since A11 and B23, a client confirms its view before it calls a token expired or foreign. The C library blocked on that, with no limit.

**Fix.** `Client::resume_at_once`, which C, C++ and C# now use, never waits. It refuses an expired token if the client trusts its clock, as a gateway does. If the token only seems expired, or is from an era that
the view lacks, the session keeps it unjudged. Its first command or wait confirms the view and judges the token, within that call's timeout and before anything is sent. A bad token ends the session.
Until then the session gives back the very same token, since a new one would carry this view's era and date. Rust's `resume` is the same call, followed by the judgement.

**Tests.** The scenario `test_resuming_does_not_wait_for_the_coordinator_and_an_expired_token_runs_nothing`, in which the C driver hung before the fix, and
`a_token_that_is_resumed_at_once_runs_nothing_until_a_confirmed_view_has_judged_it` in `crates/client/tests/sessions.rs`, which uses the new call. In the independent check's script the call now takes 1 ms.

**Cost.** In those three languages, a token from another history is refused by the session's first call, and no longer by `resume`.

**An independent attempt.** A check found two bugs that this fix caused: [A38](bug-A38-unjudged-token-counts-as-committed.md) and [E51](bug-E51-unjudged-token-expires-in-its-session.md).
