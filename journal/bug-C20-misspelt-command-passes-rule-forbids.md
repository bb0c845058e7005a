# C20. A misspelt command passes the rule that forbids it

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A user runs a command that its rules forbid by name, by sending the byte 0x7F in place of the name's underscore.

Promise: P86, a named user can do only what its rules allow, on any port.

Trigger: `+@all -fcall -fcall_ro`, or the like for EVAL_RO, EVALSHA_RO, SORT_RO, BITFIELD_RO or GEORADIUS_RO. The user sends "FCALL\\x7fRO". It runs, and from then on so does the proper spelling on that connection. Redis says "unknown command".

**Cause.** `fold` (command/src/lookup.rs) lowers a name with `| 0x20`, so `_` and 0x7F are one letter. `check_parsed` (gateway/src/users/rules.rs) compares the rules with the client's spelling, and not with `spec.name`. It then remembers the verdict under the command's number.

**Fix.** `find` compares every name that has more than letters in it, and rules are matched on the name in the command's spec.

**Test.** `a_command_is_found_only_by_its_own_letters`, `a_rule_is_refused_or_forbids_what_it_names`, and `C20_a_misspelt_command_passes_the_rule_that_forbids_it.py` in `tests/bugs/cases`.
