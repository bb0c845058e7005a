# B86. `EXEC` runs unguarded behind a huge `WATCH`

**Who found it.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: after a refused WATCH, the next transaction gets EXECABORT, and EXEC runs only if what was watched still holds (P78).

Trigger: a WATCH of over 1,048,576 keys, whose count and name come in different packets, from a client that does not read WATCH's reply. Another client then changes the key, and EXEC runs.

**Cause.** `crates/gateway/src/resp/parse.rs`, `read_array`, refuses at the count, and reads the name only "if it has come".

**Fix.** The parser reads the name before it refuses a command for its number of arguments. Two tests that expected the error before the name now send the name.

**Test.** `B86_exec_runs_unguarded_behind_a_huge_watch.py` in `tests/bugs/cases`. Also `every_refusal_leaves_the_state_that_the_documents_say` in the gateway's `refusals.rs`.

**Cost.** None.
