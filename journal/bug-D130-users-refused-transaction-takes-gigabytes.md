# D130. One refused transaction takes a worker to 2 GiB

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** One command of 7 MB from a named user, with a bad token, takes a worker to 2 GiB under a limit of 64 MiB.

Promise: a transaction may have 56 MiB, and past that comes an error. P67, each limit costs other clients nothing.

Trigger: a user with 200 key patterns sends `SESSION DO bad TRANSACTION` with 250,000 empty scripts. The memory is the size of the user's rules times the number of scripts, so it grows with the rules, of which there may be 1,024. A gateway's ports do the same.

**Cause.** `admit` (gateway/src/access.rs) clones the user's permit for each script, before the token or any size is looked at.

**Fix.** A request has one permit, added after its token and its size have been checked ([360](360-the-annex.md)). The case now takes the worker to 65 MiB.

**Test.** `a_users_rules_do_not_make_its_transaction_larger_for_each_script`, and `D130_a_users_refused_transaction_takes_gigabytes.py` in `tests/bugs/cases`.
