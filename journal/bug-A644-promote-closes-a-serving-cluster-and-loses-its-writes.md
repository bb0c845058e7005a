# A644. `promote` closes a healthy cluster unasked, and loses its last writes

**Fixed.** An independent tester of access found it on dc9f5496.

**How it showed.** A rehearsal of `promote` beside a healthy cluster lost 130 of 414 confirmed writes, and closed that cluster for good.

**Cause.** `promote` never looked at whether the index still grew.

**Fix.** It watches the index for four seconds, and refuses at the second new entry unless it has `--yes`. It prints its cut's age. [Journal 1040](1040-one-cluster-serves.md) has the design.

**Cost.** A failover without `--yes` takes four seconds more.

**Test.** `A644_*.py` in `tests/bugs/cases`, and `crates/cli/tests/switchover.rs`.
