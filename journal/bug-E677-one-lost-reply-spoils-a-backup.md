# E677. One lost reply spoils a backup and its URL

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** A backup whose first write was stored but not answered called its own URL not empty. A lost reply to the last request of a large file ended it too.

**Cause.** It claimed the place with an empty object, and never sent a file again.

**Fix.** It claims with random bytes, which `put_new` reads back. A file that fails is sent again, and a backup that gives up deletes what it wrote ([Journal 1042](1042-a-store-that-is-far-slow-or-flaky.md)).

**Cost.** None.

**Test.** `crates/archive/tests/flaky_store.rs`.
