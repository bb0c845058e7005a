# E185. An old watch fails every new client's read-only transaction

An independent check of the fixes for B131 and B132 found it. It is a regression.

- **Promise:** "After ten minutes it fails only one more, whoever sends that" (clients, on the cluster ports).
- **Trigger:** an ioredis cluster client has watched a key when its node restarts cleanly. One that has called `unwatch()` can leave such a record too, since that command names no key to be routed by.
  Short-lived programs on that host, which never watch, then read that slot with `MULTI`.
- **How it shows:** each gets `EXECABORT`, after ten real minutes and after an hour on a shifted clock. By the code it lasts for a week, or until a transaction that writes has failed there.
- **Cause:** only a transaction that writes removes an old record (crates/store/src/commands/stray_watches.rs:184), and each new connection has a refusal of its own.
- **Proposed fix:** let a record of over ten minutes pass a read-only transaction that has no watch of its own, or have the gateway remove the record after that refusal.
- **Repeated:** 3 of 3. If the transactions write, only the first fails. On the earlier build none does.

**Fix.** A read logs nothing, so the shard notes in memory that the old record has failed one. It fails no other read until the shard is loaded again.

**Test.** `E185_an_old_watch_fails_every_read_only_transaction.py` in `tests/bugs/cases`.
