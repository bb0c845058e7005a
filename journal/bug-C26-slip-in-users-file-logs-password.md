# C26. A slip in the users' file logs a password

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A slip in the users' file puts the user's password in the log, once for every process of the node.

Promise: P66, secrets are in no argument or log.

Trigger: `user game on > secret`, with a space after the `>`, or without the `>`. The operator mends the slip, and the password that is then in use stays in the log. Redis and Valkey name the line and say "Syntax error", without the word.

**Cause.** `User::apply` (gateway/src/users/rules.rs) quotes any word that is no rule. `Readings::take_change` (node/src/access.rs) logs that, and a node that starts prints it.

**Fix.** An error gives the rule's line and number, and never its text.

**Test.** `a_restarted_process_has_the_last_good_password_and_users`, `a_rule_is_refused_or_forbids_what_it_names`, and `C26_a_slip_in_the_users_file_logs_the_password.py` in `tests/bugs/cases`.
