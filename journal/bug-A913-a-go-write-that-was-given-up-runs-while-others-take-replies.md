# A913. A Go write that was given up runs late, while other callers take their replies

**Fixed.** An independent tester of A625's fix found it.

- **How it showed:** with no fault, a `SET` was queued behind 400 chains, and its context ended. It ran 2.2 s later, over a later write that was confirmed.
- **Cause:** the library closed only the sending side, for the other callers' sake. A gateway takes a client to be there for as long as it takes replies.
- **Fix:** the whole connection is reset. A `Do` has it to itself ([E911](bug-E911-one-go-callers-deadline-leaves-others-in-doubt.md)), and the orders that shared a `ChainOnce`'s are sent again.
- **Cost:** E911's, and one more attempt for those orders.
- **Tests:** the case of A913, and `late_test.go`.
