# C691. A deleted user logs in at the next node

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** `ACL DELUSER` got 1, the user logged in at the other two nodes, and `status` said `healthy`.

**Cause.** Each node had its own file, and nothing compared them. A file with a mistake likewise kept the old users, with one line in the log.

**Fix.** [An edit reaches every node](1050-users-on-every-node.md), or names those that it has not. Supervisors give `status` a digest of their users and passwords, and each file that they refuse. A difference or a refusal is a problem.

**Cost.** An edit takes two round trips to every node and a sync there, or 2 s if one is silent. With `acl_file`, each node makes two small requests a second, and a start waits up to a second for a silent node. `/health` sees a node's own refusals, but no differences. **Test.** `crates/cli/tests/shared_users.rs`, and `a_restarted_process_has_the_last_good_password_and_users`.
