# B14. `acknowledge` just after `resume` accepts a loss that was never raised

**How it showed.** In Python and TypeScript, a session that was resumed after a rollback and then acknowledged at once was never told what it had
lost.

**Cause.** `resume` noted the rollback without raising it, and `acknowledge` accepted whatever had been noted.

**Fix.** `resume` notes no rollback. The first call hears of it from a gateway, and until then `acknowledge` does nothing, as in C.

**Test.** The shared scenario `test_a_loss_that_has_not_been_told_cannot_be_acknowledged`.

**Cost.** One more round trip for such a session.

**An independent attempt to break it.** By reading, it found no other way to acknowledge a loss that no call has met. The Rust scenario driver cannot make such a call at all, so its change eases nothing.
