# B44. A write that a library repeats unseen can get `OOM`, though it has run

**Not fixed: it is [a limit](../docs/contract.md#limits-that-no-fix-can-remove).** The independent check that found [B43](bug-B43-repeated-write-told-not-run.md) found it by reading. It was shown in the gateway's test rig, and later with default redis-py on real processes.

**How it shows.** A write runs, and its connection breaks before the reply. The library sends it again, and the worker is by then at its memory limit. The write gets `OOM`, which means "not executed".
On the session port, the writes behind it get `HALTED`, and may have run too. Redis also gives such a repeat `OOM`.

**Why no fix keeps the promises.** Take two histories. In both, a client's write runs, the gateway sends its reply, the worker fills, and the client closes that connection. It then opens another, and sends the same bytes.
In the first history it had given up before it read the reply, and this is a repeat. In the second it had read the reply, and this is a new write. No node sees any difference, whatever it remembers, so both get the same answer.

| Answer | What it breaks |
| --- | --- |
| `OOM` | P28 in the first history, since the write has run |
| `INDOUBT`, or a closed connection | P45 and P38 in the second. With no fault, a full worker must say `OOM` |
| The first attempt's reply | In the second, a write is confirmed that never ran |
| Running it | P45, since clients that connect for each write could pass the memory limit without bound |

**What was tried.** `INDOUBT` for every `OOM` in a library's first pipeline was built, and run with default redis-py on the durable port. The repeat then got `INDOUBT`.
But so did all of ten new clients that each sent one new write to the full worker, with no fault, and none raised `OutOfMemoryError`.
On the session port, a client that went on writing never heard `OOM` at all, so `test_a_refused_credit_does_not_make_its_debit_run_again` in `clients/stock` failed.
That harms plain use at every full worker, while the bug needs a connection to break just as the worker fills. It was not kept.

**What to do.** Use tokens, or [turn retries off](../clients/stock/README.md).

**An independent check.** The proof stands, as long as a full worker must say `OOM`. These attempts to refute it failed:

- *Remember the writes whose replies were never sent.* That covers the scene of the old test, but not a reply that the network lost, nor a repeat at another gateway after the first has died.
- *Tell the histories apart by how the first connection ended.* A client that closes with a reply unread sends a reset. But a proxy in between reads the reply and closes in good order in both.
- *Hold the write until there is room.* It then runs twice, or its time is up and it needs one of the four answers.
- *Keep `OOM`, but doubt the writes behind it.* The same two histories apply to them, and in the one with no fault the contract gives `HALTED`.

Default redis-py 8.2 then sent two `RPUSH`es through a proxy that filled the server and dropped their replies. Redis 7.0.15 gave both `OOM`, and the session port gave `OOM` and a halt. On both, both had run.

**Test.** `oom_speaks_only_of_the_attempt_that_it_answers`, in `crates/gateway/tests/gateway/repeat.rs`, pins the limit. It replaces `a_repeated_write_that_ran_does_not_get_oom`, which was expected to fail.
