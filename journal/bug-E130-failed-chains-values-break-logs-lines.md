# E130. A failed chain of over 16 KiB leaves no usable record for its repair

**Open.** The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A failed chain of over 16 KiB breaks its record in the log: no line of it is JSON, and a client's value starts lines of its own.

Promise: `TIDEMARK_LOG_FORMAT=json` gives an object a line. A failed step is logged with the whole chain, which is the only record for its repair.

Trigger: a chain stores a value of 40 KB, and a later step fails with WRONGTYPE. In the plain format the record is cut up too, and spaces at the cuts are dropped from the value.

**Cause.** `LogForwarder::follow` (node/src/log_forwarder.rs) reads 16 KiB at most, and trims and labels each piece as if it were a line.

**Test.** `E130_a_failed_chains_values_break_the_logs_lines.py` in `tests/bugs/cases`.
