# C23. A deleted user's connections stay if its name is used again

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** After ACL DELUSER, whoever had the leaked password stays logged in at the workers' ports, if the user is made anew at once.

Promise: all of a node's ports follow a change within a second, and a deleted user's connections close.

Trigger: `ACL DELUSER game`, and then `ACL SETUSER game on >new ...`. There is no CLIENT KILL, and `<old` closes nothing, so this is the one way to throw out a thief without a restart. Redis and Valkey close the connections.

**Cause.** Other processes learn of users only by reading the file every 200 ms (node/src/access.rs), so they never see it without the user. `Login::refresh` (gateway/src/users/mod.rs) knows a user by its name alone.

**Fix.** The supervisor notes the revision that made each user, and a login ends if that changes ([362](362-the-supervisor-follows-the-files.md)).

**Test.** `a_process_that_was_paused_while_a_user_was_made_anew_still_drops_its_connections`, and `C23_a_deleted_users_connections_stay_if_its_name_is_used_again.py` in `tests/bugs/cases`.
