# D256. node-redis stays halted while its commands are long

**Open.** [An independent check](781-ports-and-chains-checked.md) found it. It is a part of [D215](bug-D215-default-pool-stays-halted.md) that is left.

- **Promise:** P30, a halt before `SESSION BEGIN` ends by itself.
- **Trigger:** default node-redis is halted on the session port, and goes on sending 1 KiB at once, at least every 10 s, with never two short pieces in a row. A program that saves documents does.
- **How it shows:** each call gets `HALTED`, long after the fault.
- **Cause:** the gateway takes each long piece for the middle of a pipeline, whose end node-redis [would send on its next connection](711-a-halt-ends-by-itself.md).

**Why it is open.** Disconnecting anyway let a credit run without its debit, which is worse.

**Test.** `D256_node_redis_with_long_commands_stays_halted.py` in `tests/bugs/cases`.

**What to do.** Reconnect after `HALTED`, or use the durable port.
