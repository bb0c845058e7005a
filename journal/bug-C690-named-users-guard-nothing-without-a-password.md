# C690. With users and no password, a stranger may `FLUSHALL`

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** With `--acl-file` alone, a client that never logged in ran `FLUSHALL`, and nothing warned.

**Cause.** `default` has every right, and needed a password only if one was set.

**Fix.** A file with any named user is a mistake while the cluster has no password. One check serves a start, a `restart`, an edit by hand and `ACL SETUSER`. Turning `default` off on the Redis ports instead would have left native clients every right.

**Cost.** Such a cluster must set a password to upgrade. **Test.** `a_cluster_with_no_password_gets_no_users_by_a_command_an_edit_or_a_start`. The cases A131, C32 and E136 and the gateway's tests of users now set a password.
