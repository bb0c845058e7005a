# 307. One rule for giving up on a worker

**Problem.** The roster had seven cases, in nested conditions beside the leases, and sickness had two more limits of its own.

| Option | Verdict |
| --- | --- |
| One timeout, as in [191](191-one-rule-for-failure.md) | Not built. It needs every message on two paths, which doubled the leader's traffic there |
| One timeout on today's paths | Argued. A short one rolls back for a long command, and a long one holds up every commit for a dead machine |
| **One rule, with a table** | Chosen |

The roster now only gathers `Evidence`. `leader/failures/evidence.rs` turns that into a *lapse* and its *excuse*, and gives up once the first has outlasted the second. A sick machine's time to hand over is a row of the same table.

No limit changed, and neither did any test. So **it is one rule, but still seven lengths of time.** A stalled disk is still judged apart, by the operator's `--evict-stalled-ms`.
`a_machine_that_is_merely_full_is_not_blamed`, which is ten simulated minutes, passes as before.
