# B111. A repeated script that ran is called "not executed" if its user has gained a right

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** A repeated SESSION DO of a script that has run gets BADTOKEN, "not executed", if its user was given one more right meanwhile.

Promise: P26, a DO that a client repeats gives its original reply. P29, a command that got BADTOKEN has no effect. The guide makes an exception only for RETRY.

Trigger: a stock client resends a DO whose reply it lost, and an operator has just granted the user an unrelated channel.

**Cause.** The receipt's fingerprint (`claim_of`, worker/src/shard/execute.rs) covers the permit that the gateway adds to a script.

**Fix.** A token's fingerprint leaves out the annex, where the permit now is ([360](360-the-annex.md)).

**Test.** `a_repeated_script_gives_its_first_reply_though_its_users_rights_have_changed`, and `B111_a_repeated_script_is_called_not_executed_after_a_grant.py` in `tests/bugs/cases`.
