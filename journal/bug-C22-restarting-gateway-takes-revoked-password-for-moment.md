# C22. A restarted gateway accepts a revoked password

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** After the password has been changed with no restart, a gateway that crashes sometimes takes the old one again as it starts, and refuses the new one. A connection that logs in then keeps every right.

Promise: "After the `mv`, only the new one is [good]". P65.

Trigger: the steps under "Change the password", and any later crash of a gateway while clients reconnect. It is a race, which was lost about once in 60 to 250 kills. So that it shows every time, a lease makes opening the password's file take a second, as a slow disk would.

**Cause.** A restarted process begins with the password that its supervisor read when the node started. `follow_files` (crates/node/src/access.rs) reads the file only on a thread of its own, and nothing waits for that before clients are admitted.

**Fix.** The supervisor keeps the last good password and users, and a child has them before it listens ([362](362-the-supervisor-follows-the-files.md)).

**Test.** `a_restarted_process_has_the_last_good_password_and_users`, and `C22_a_restarting_gateway_takes_the_revoked_password_for_a_moment.py`, `C22_a_restarted_process_forgets_the_users_and_takes_a_revoked_password.py` in `tests/bugs/cases`.
