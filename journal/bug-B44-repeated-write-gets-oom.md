# B44. A write that a library repeats unseen can get `OOM`, though it has run

**Open.** The tester who found [B43](bug-B43-repeated-write-told-not-run.md) found it by reading. It was shown in the gateway's test rig.

**How it shows.** A write runs, and its connection breaks before the reply. The library sends it again, and the worker is by then at its memory limit. The write gets `OOM`, which means "not executed".
On the session port, the writes behind it get `HALTED`, and may have run too. Redis also gives such a repeat `OOM`.

**Why B43's fix leaves it.** A repeat has the same bytes as the first write of a new connection, and may come to another gateway. So both must get the same answer.
P45 requires `OOM` for the new write, and P38 forbids an `INDOUBT` before the timeout. P28 forbids `OOM` for the repeat. No answer keeps all three.

`INDOUBT` for both was considered, and not built. A client that connects for each request, or reconnects after a halt, would then never learn that memory is full, and its library's own exception for that would never be raised.

**What to do.** Use tokens, or [turn retries off](../clients/stock/README.md).

**Test.** `a_repeated_write_that_ran_does_not_get_oom`, in `crates/server/tests/gateway/repeat.rs`, is expected to fail.
