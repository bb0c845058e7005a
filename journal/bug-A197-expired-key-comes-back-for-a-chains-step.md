# A197. A key that had expired at a chain's check fails its step by a slower clock

We found it while arguing that [simple steps](760-simple-steps.md) do not depend on the clock. It was shown in the store, and not on real processes.

- **Promise:** P73, a chain is whole or absent.
- **Trigger:** a key of the wrong type, or a field that is no number, has expired but is not yet deleted. A chain's check passes, since it finds nothing there. The step then runs by an earlier clock: after a failover, a step of the clock, or in a restore.
- **Cause:** the check took back all that it did, that deletion too.

**Fix.** The check first deletes its steps' expired keys and counted fields, for good. For a step that a hash would fail, it deletes all of a hash's expired fields.

**Cost.** One more lookup for each key, while any of the shard's deadlines is due.

**Tests.** The store's `what_had_expired_at_the_check_does_not_come_back_by_a_slower_clock`. Its random test of simple steps also fails without the fix, at seed 6.
