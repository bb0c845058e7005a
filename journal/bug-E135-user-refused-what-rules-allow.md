# E135. Users are refused what their rules allow

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A user's script is refused a subcommand that the user may run, and so stops half-way. Some SORTs and GEORADIUSes are refused too.

Promise: P86 and the guide, "A script has its user's rights". Each rule works as in Redis. Redis 7.0 and Valkey run all of these.

Trigger: `+xgroup|create` and a script that calls it; `SORT own STORE own`; `SORT own BY nosort`; a member that is called "store"; or `SORT_RO ... BY` with `%R~*`.

**Cause.** `User::permit` (gateway/src/users/rules.rs) asks about each command with no subcommand. `may_name_other_keys` (command/src/command.rs) looks for four words anywhere among the arguments, and then all keys must be writable.

**Fix.** A permit lists the subcommands that differ from their command. The options of `SORT` and `GEORADIUS` are read from where they begin: a destination is checked as a key, and only a pattern with `*` needs the right to read all keys.

**Test.** `a_script_has_exactly_its_users_subcommands`, `an_option_needs_only_the_keys_that_it_names`, and `E135_a_user_is_refused_what_its_rules_allow.py` in `tests/bugs/cases`.
