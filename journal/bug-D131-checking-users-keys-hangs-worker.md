# D131. Checking a long key against a user's patterns hangs a worker

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** Checking one command's keys against its user's rules holds a worker until it is killed, though the command is then refused.

Promise: P48, nothing that a client sends costs a rollback or harms another client. P67: a command may have 64 MiB.

Trigger: a user with 30 patterns such as `~player:*:gold` sends GET of one 60 MiB key to a worker's port. A million short keys and 200 patterns hold it for 3 s too. At a gateway they hold its thread.

**Cause.** `User::check_keys` (gateway/src/users/rules.rs) uses `glob::matches`, which counts no work, for each key and pattern. At a worker's port that runs in the worker's own loop. Scripts' checks are counted. `check_channels` is not either.

**Fix.** One command, with all that it carries, has 40 million steps of matching, and then gets `NOPERM`. Each key is first tried on the pattern that fitted the last. In the case, the bystander's slowest write now takes 0.3 s. The cost is that an allowed key of tens of megabytes may be refused too.

**Test.** `checking_a_commands_keys_is_bounded`, and `D131_checking_a_users_keys_hangs_a_worker.py` in `tests/bugs/cases`.
