# E135. Users are refused what their rules allow

**Open.** The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A user's script is refused a subcommand that the user may run, and so stops half-way. Some SORTs and GEORADIUSes are refused too.

Promise: P86 and the guide, "A script has its user's rights". Each rule works as in Redis. Redis 7.0 and Valkey run all of these.

Trigger: `+xgroup|create` and a script that calls it; `SORT own STORE own`; `SORT own BY nosort`; a member that is called "store"; or `SORT_RO ... BY` with `%R~*`.

**Cause.** `User::permit` (gateway/src/users/rules.rs) asks about each command with no subcommand. `may_name_other_keys` (command/src/command.rs) looks for four words anywhere among the arguments, and then all keys must be writable.

**Test.** `E135_a_user_is_refused_what_its_rules_allow.py` in `tests/bugs/cases`.
