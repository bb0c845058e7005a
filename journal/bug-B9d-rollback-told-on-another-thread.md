# B9d. A rollback that was told cannot be acknowledged from another thread

**How it showed.** A session that was told of a rollback moved to another thread. Its next call gave `Unavailable`, and `acknowledge` gave `Invalid`.

**Cause.** The session did not remember its loss, and asked whichever driver it had last used, which had not heard of the rollback yet.

**Fix.** The session keeps the loss that it was told of. It repeats and acknowledges that by itself.

**Test.** `a_rollback_that_was_told_is_repeated_and_acknowledged_on_any_thread` in `crates/client/tests/sessions.rs`. Only the native client has
drivers.

**Cost.** Eight bytes for each session.

**An independent attempt to break it.** By reading, it tried a repeated acknowledgement, an earlier holder's, and a token that is taken from a driver that lags, and found nothing.
