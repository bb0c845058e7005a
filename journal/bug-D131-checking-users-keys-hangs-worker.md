# D131. Checking a long key against a user's patterns hangs a worker

**Open.** The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** Checking one command's keys against its user's rules holds a worker until it is killed, though the command is then refused.

Promise: P48, nothing that a client sends costs a rollback or harms another client. P67: a command may have 64 MiB.

Trigger: a user with 30 patterns such as `~player:*:gold` sends GET of one 60 MiB key to a worker's port. A million short keys and 200 patterns hold it for 3 s too. At a gateway they hold its thread.

**Cause.** `User::check_keys` (gateway/src/users/rules.rs) uses `glob::matches`, which counts no work, for each key and pattern. At a worker's port that runs in the worker's own loop. Scripts' checks are counted. `check_channels` is not either.

**Test.** `D131_checking_a_users_keys_hangs_a_worker.py` in `tests/bugs/cases`.
