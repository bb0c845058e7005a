# E44. `drain` reported success for an order that was not durable

**Found by** an independent check of the operator's tools, on real processes.

**How it showed.** With no etcd and two of three nodes down, `drain --undo` exited with 0, and so did `drain` of a node that held nothing. After a restart of the coordinator the order was forgotten, in five runs of five.

**Cause.** The status listed the drains that the leader had decided, though it gives only announced changes of everything else. The command took that answer as final.

**Fix.** The status lists only announced drains, and the command repeats its order until the status shows it. After 30 s it fails, and says that the order may or may not take effect.
An order that reverses one which is not durable yet waits for that one, since the status could not tell the two states apart.

**Test.** `the_status_shows_a_drain_only_once_the_witnesses_have_it` in `crates/server/src/coordinator/leader/tests.rs`. It failed before the fix. Both forms of the independent check's case now end with that error.

**Cost.** The command takes at least one more question, 50 ms later.

**An independent attempt.** A check made 258 drains and undos succeed, beside paused nodes and abandoned reverse orders, with and without etcd. Each survived a blackout that came at once.
