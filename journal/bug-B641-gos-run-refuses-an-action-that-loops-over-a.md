# B641. Go's `Run` leaves half done an action that loops over `Map`

**Fixed.** An independent tester of the libraries found it. It is [B99](bug-B99-python-run-replays-set-in-another-order.md) in another language.

- **How it showed:** after a rollback the replay was refused. The bank's debit stood and 30 of 50 payments did not.
- **Cause:** `Map` gave a Go map, whose order differs in each loop.
- **Fix:** it gives `Fields`, which keep the reply's order ([1032](1032-the-go-library-gives-up-safely.md)).
- **Cost:** code that calls `Map` must be changed, and the compiler finds each place. A loop over the caller's own map is still refused in a replay.
- **Tests:** the case of B641, whose loop now uses `Names`, and `values_test.go`.
