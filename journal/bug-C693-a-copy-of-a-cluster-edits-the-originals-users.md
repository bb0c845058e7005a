# C693. A copy of a cluster edits the original's users

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** `ACL SETUSER` at a copy of a directory let anyone into the original.

**Cause.** `up` remembered `--acl-file` by its absolute path.

**Fix.** A file of users, a password or TLS inside the directory is remembered by its place there. A copy whose file of users is outside, or is a link to there, does not start until `--acl-file` is given again. That covers the absolute paths that 0.4.0 wrote. Nodes take no change of users from a node at another address than their config has.

**Cost.** None. **Test.** `a_copy_of_a_cluster_never_edits_the_originals_users_unasked`.
