# D673. One silent connection ends a restore

**Fixed.** An independent tester of S3 and etcd found it on dc9f5496.

**How it showed.** One request that got no answer ended a restore.

**Cause.** Retries ended ten seconds after the first try, and silence was noticed after thirty.

**Fix.** A command repeats any call for a minute from its first failure ([Journal 1042](1042-a-store-that-is-far-slow-or-flaky.md)).

**Cost.** A store that goes away during a command is reported a minute later.

**Test.** `crates/archive/tests/flaky_store.rs`.
