# D54. `RETRY` of a read may never end if every version outlasts the timeout

**Open.** It is what the fix of [D53](bug-D53-retry-outlasted-by-its-version.md) left. It was found by reading, and the test below shows it on real processes.

**How it shows.** Versions last longer than `op_timeout_ms`, because `checkpoint_ms` is that high and waiting does not hasten them. A `RETRY` of a read then gets `INDOUBT` each time, though all that it reads is committed.
That breaks P20. By reading, the same goes for a write that is refused for memory without a receipt. The defaults are 50 ms and 3 s.

**Cause.** A read leaves no receipt. Each retry runs it again in the open version, and is answered only once that is committed.

**Why it is open.** No fix was built. A read could name the version that last changed its keys, as on the durable port. But a token's read takes a number in its session, and that number must depend on the session's earlier operations, which such a version does not.
A receipt for a retried read would work, but it is a write, which a shard with a full disk cannot make.

**Test.** `a_retry_of_a_read_of_committed_data_is_answered_though_versions_outlast_the_timeout` in `crates/cli/tests/gateway/ports.rs` is expected to fail.
