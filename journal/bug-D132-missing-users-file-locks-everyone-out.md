# D132. A users' file that is briefly missing locks everybody out

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** If the users' file is away for two seconds, every named user is disconnected and refused, and nothing is logged.

Promise: a mistake in the users' file stops a node from starting; on a running node it is logged, and changes nothing. A missing `acl_file` does stop a node from starting.

Trigger: `mv users.acl users.acl.old`, and a new file two seconds later.

**Cause.** `read_users` (node/src/access.rs) takes a missing file for an empty one. That suits only `up`'s default file.

**Fix.** A missing file is a mistake, which is logged and changes nothing. Only the default file of `up` may be absent, and only while there are no users.

**Test.** `a_file_of_users_that_is_missing_changes_nothing`, and `D132_a_missing_users_file_locks_everyone_out_without_a_word.py` in `tests/bugs/cases`.
