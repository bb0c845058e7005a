# C18. A user who may not write can replace any function

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A user with `+@all -@write` can delete or replace every function, and so has others write to any key for it.

Promise: each rule works as in Redis's `aclfile`. P86, a named user can do only what its rules allow.

Trigger: the usual read-only user, `%R~stats:* +@all -@write -@dangerous`. No fault. Redis 7.0 and Valkey answer its FUNCTION LOAD, DELETE and FLUSH with NOPERM, since these are in @write. Here it replaces the game's library, and the game's next FCALL runs its code with the game's rights.

**Cause.** `Call::is_in` (gateway/src/users/rules.rs) leaves whatever is in @scripting out of @write.

**Fix.** The categories are compared with Valkey 9.1's, row by row ([361](361-rules-that-hold.md)).

**Test.** `every_command_is_in_the_categories_that_valkey_has_it_in`, `a_rule_is_refused_or_forbids_what_it_names`, and `C18_a_user_who_may_not_write_replaces_functions.py` in `tests/bugs/cases`.
