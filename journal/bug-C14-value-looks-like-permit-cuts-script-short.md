# C14. A script's argument can be taken for a user's permit, and cut the script short

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A value that a script is given last can vanish, and forbid the script's commands: a player's gift note skips the debit.

Promise: P49 and P70, any bytes are a value, as in Redis. `default` has every right.

Trigger: the `default` user, which every native client is, passes a player's text as the last argument of EVAL or FCALL. The text begins with "\\0tidemark permit\\0". The script never sees it, and its rules are enforced. So the player chooses the command at which the script fails, and a script that fails keeps what it had done.

**Cause.** A named user's rights travel as a marked last argument (command/src/permit.rs). Gateways add one only for named users, but `arguments` (store/src/commands/scripts/mod.rs) takes any last argument with the mark for one.

**Fix.** The permit travels in the request's annex, outside the arguments ([360](360-the-annex.md)).

**Test.** `no_argument_of_a_script_is_taken_for_a_permit`, and `C14_a_value_that_looks_like_a_permit_cuts_a_script_short.py` in `tests/bugs/cases`.
