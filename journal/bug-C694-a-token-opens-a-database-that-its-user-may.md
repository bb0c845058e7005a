# C694. A token opens a database that its user may not select

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** After `-select +select|0`, a user read and wrote database 2 with a token that it had kept.

**Cause.** Only the command `SELECT` was checked, and a token brings its database with it.

**Fix.** The database that a command really uses is checked: a token's, a connection's that was selected earlier, and a waiting request's. `FLUSHALL`, `HOTKEYS` and `SLOWLOG` span all databases, and so need the right to each.

**Cost.** One test of a bit for each command of a named user outside database 0. A user of those three commands needs `+select`. **Test.** `a_database_that_a_user_may_not_select_is_shut_to_its_tokens_and_connections`, and `a_rule_is_refused_or_forbids_what_it_names`.
