# D54. `RETRY` of a read never ended if every version outlasted the timeout

**Found by** reading, as what the fix of [D53](bug-D53-retry-outlasted-by-its-version.md) left, and then shown on real processes.

**How it showed.** With `checkpoint_ms` and `min_checkpoint_ms` at 4000, six retries of a read got `INDOUBT`, though a version was committed between each two. That breaks P20.

**Cause.** A read leaves no receipt. Each retry ran it again in the open version, and was answered only once that was committed.

**Fix.** All those retries are one operation. So a gateway keeps the answer of a retry that times out, and a later retry that would time out gives it instead, if it has been committed (`crates/client/src/core/late_answers.rs`).
The first would have said the same if it had waited for longer. The session, number, stamp, command and world-line must all match. In the case above, the second retry is now answered.

Two other fixes were weighed by reading. To name the version that last changed the keys, as the durable port does, would not help with a key that every version changes. A receipt is a write, which a full disk cannot make.

**Tests.** `a_retry_of_a_read_is_answered_though_versions_outlast_the_timeout` in `crates/cli/tests/gateway/ports.rs`, and `a_retry_that_times_out_gives_an_earlier_retrys_answer_once_that_is_committed` in `crates/client/tests/core/doubt.rs`. Both failed before the fix.
The first replaces a test that wanted an answer while nothing was committed for an hour. A retry is answered only once committed, so that case still gets `INDOUBT`, as a write's does.

**Cost.** A gateway thread keeps up to 4 MiB of such answers, and one answer more, each until one or two minutes after its commit. The later retry must end at the same thread within that time.
No message or format has changed.

**An independent attempt.** A check showed the bug with default checkpoints too, on a disk whose syncs outlast the timeout. With the fix, 1,128 retried reads were answered there, some across rollbacks, and none was wrong or stale.
The independent check agreed that the old test asked for more than is promised, and approved the new one once it allowed only two tries, as the old one had.
