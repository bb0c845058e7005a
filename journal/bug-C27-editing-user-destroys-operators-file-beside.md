# C27. `ACL SETUSER` destroys a neighbouring file, and can leave the passwords readable

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** ACL SETUSER destroys an operator's `users.new`, and leaves the users' file, with its passwords, readable by everyone.

Promise: no command overwrites the only copy of anything unasked. P66, secrets are their owner's alone.

Trigger: an operator drafts the next users in `users.new`, with the usual mode 644, beside a `users.acl` of mode 600.

**Cause.** `save` (node/src/up.rs) writes through `path.with_extension("new")`, and truncates a file that is there, which keeps its mode.

**Fix.** `save` writes through the file's whole name plus `.tidemark-new`, which it removes and makes anew with the right mode. A random name would leave a file behind at each crash. Two tests of mount notes block that name in place of the old one.

**Test.** `an_edit_touches_no_other_file_and_leaves_the_users_private`, and `C27_editing_a_user_destroys_the_operators_file_beside_it.py` in `tests/bugs/cases`.
