# E198. A refill or a move can outlast ten seconds after the last fault

**Open.** The simulator's sweep with every feature found it on 999256ce, in 2 seeds of 36,000. It has not been shown on real processes, and nothing is lost.

**How it shows.** Ten seconds after the last fault the cluster is not `healthy`. In seed 8002280 a copy is still being refilled. In seed 8012450, with `--on-crash rollback`, a shard is still about to move.

**Cause.** Not looked for. They may have two causes, and neither has the message of [E188](bug-E188-copy-left-behind-twice-stays-failed.md).

**Test.** `E198_a_refill_or_a_move_ends_late.py` in `tests/bugs/cases`. Most changes to the product give a seed another scene, so if it comes to pass, sweep again before calling the bug fixed.
