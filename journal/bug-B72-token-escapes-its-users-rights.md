# B72. On a worker's port, a token escaped its user's rights

**Fixed,** before any release. A named user who sent `SESSION DO token SET secret x` to the key's own worker could read and write any key of database 0, with most data commands.
[The outside check](270-checking-the-new-promises.md) found it in each of three runs, with 50 to 120 violations of P86 in each. Runs from before the direct path had none.

**Cause.** The direct path checked the user's rights on the whole request, and so asked only whether the user may send `SESSION`. The usual path checks the command that it carries.
The test of users on a worker's port sent no token.

**Fix.** The direct path checks the command after it has taken off the token.

**Test.** `a_token_gives_its_user_no_more_rights_on_a_workers_own_port`. Its commands, sent to a build without the fix, both ran.
