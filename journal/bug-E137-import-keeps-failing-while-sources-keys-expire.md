# E137. `import` seldom verifies while the source's keys expire

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import` seldom exits with 0 for a Redis whose keys keep expiring, although no client uses it. The more keys, the more seldom.

Promise: the steps under "Import from Redis": stop the clients, run it with `--overwrite`, and "move the clients once it exits with 0". The application is down meanwhile.

Trigger: plain use. The source holds sessions or a cache, with deadlines that are spread over time.

**Cause.** `Import::copy` (crates/import/src/lib.rs) reads a batch at the source, and then at the target. A key whose deadline passes between the two readings is there in the first and gone in the second. It is written again, and counted as changed. Only a pass with no change verifies the copy, and there are four. The error tells the operator to stop writing to the source, which nobody does.

**Fix.** A difference that lies only in keys or fields which expire within 2 s is still written, but does not count as a change.

**Test.** `keys_that_expire_during_a_pass_do_not_keep_it_from_verifying`. On real processes: `E137_import_keeps_failing_while_the_sources_keys_expire.py` in `tests/bugs/cases`.
