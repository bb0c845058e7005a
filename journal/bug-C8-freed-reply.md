# C8. The C library returns a freed reply

**How it showed.** One thread freed a session while another was in `tidemark_execute`. That call returned `TIDEMARK_OK` and a pointer to memory that
it had just freed.

**Cause.** The reply belonged only to the session, whose last owner was the call itself. A token and a rollback's list had the same fault.

**Fix.** The calling thread also owns what it was last given, until its next such call. Keeping it only if the session had been freed would leave the
race with a free just after the return, and returning an error would say that the command had not run.

**Test.** `what_a_call_has_just_given_outlives_its_session` in `clients/c/tests/misuse.c`.

**Cost.** Each thread keeps one reply, and each call takes a few more atomic operations.

**An independent attempt to break it.** By reading, a queue also keeps its last completion's reply after the session is freed, and it found nothing.
