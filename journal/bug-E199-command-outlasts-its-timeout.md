# E199. Amid many faults, a command can outlast its timeout

**Open.** The simulator's sweep with every feature found it on 999256ce, in 1 seed of 36,000. 17b4b48b has it too. It has not been shown on real processes.

**How it shows.** In seed 8016784, with `--on-crash rollback`, a plain command reaches a gateway at 0.64 s. It is overdue at 1.34 s, and still has no reply at 2.10 s, when the simulator stops. That breaks P34.

**Cause.** Not looked for. Nor do we know whether the reply would have come later.

**Test.** `E199_a_command_outlasts_its_timeout.py` in `tests/bugs/cases`. As for [E198](bug-E198-refill-or-move-ends-late.md), a seed that comes to pass proves little.
