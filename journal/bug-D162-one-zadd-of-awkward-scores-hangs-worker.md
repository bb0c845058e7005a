# D162. One `ZADD` of awkward scores hangs a worker

The independent check of data types found it on 3dcb6e1e.

**How it shows.** One ZADD whose scores are slow to parse holds its worker until it is killed, and other clients' writes fail.

Promise: P48, "Nothing that a client sends costs a rollback or harms another client". docs/commands.md: a command "may do only a few hundred milliseconds of work".

Trigger: one ZADD of 500,000 pairs, within the gateway's limits. Each score is a valid decimal of 32 characters that lies almost halfway between two doubles. It needs no data, and no right but ZADD on one key.

**Cause.** `parse_decimal` (crates/command/src/args.rs) takes Rust's slow path for such a number, some ten microseconds. `zadd` (crates/store/src/commands/zsets.rs) parses each score twice, and the pair is charged about 170 units. Every caller of `parse_float` has the same gap: GEOADD, WEIGHTS, and SORT, which parses stored elements.

**Fix.** Commands parse numbers through `Db::float` and `Db::decimal`, which find out whether a number takes the slow path and charge for it first ([470](470-charging-in-the-primitives.md)). Bounds on scores pay too, and so does printing a place that is off the map.

**Test.** `D162_one_zadd_of_awkward_scores_hangs_a_worker.py` in `tests/bugs/cases`. The test over the whole command table, `crates/store/tests/charges`, guards the other commands.
