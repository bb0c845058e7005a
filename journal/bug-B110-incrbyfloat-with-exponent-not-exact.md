# B110. `INCRBYFLOAT` with an exponent is not exact

The independent check of data types found it on 3dcb6e1e.

**How it shows.** INCRBYFLOAT and HINCRBYFLOAT store a wrong sum if a number is written with an exponent.

docs/commands.md: each "Adds exactly below 1e21, to 17 decimals".

Trigger: an amount or a stored value with an exponent and more digits than a double has. Redis 7.0 gets the first case right.

**Cause.** `Decimal::parse` (crates/command/src/args.rs) takes the digits of the nearest double if the text has an `e`.

**Fix.** The exponent moves the decimal point in the text, and no double is involved. The 18th decimal now rounds, as in Redis, where it was cut.

**Test.** `a_fraction_is_added_exactly_however_it_is_written`. On real processes: `B110_incrbyfloat_with_an_exponent_is_not_exact.py` in `tests/bugs/cases`.
