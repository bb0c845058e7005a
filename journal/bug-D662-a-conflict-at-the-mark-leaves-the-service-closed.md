# D662. One 409 at the mark leaves both closed

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** One `409 ConditionalRequestConflict` at the mark left both clusters closed, with an error that did not say so.

**Cause.** A conflict was taken to mean that the name was in use.

**Fix.** `put_new` reads the object, and tries again if it is absent ([Journal 1042](1042-a-store-that-is-far-slow-or-flaky.md)). Every failure after the closing says to run the command again.

**Cost.** None.

**Test.** `crates/archive/tests/flaky_store.rs`.
