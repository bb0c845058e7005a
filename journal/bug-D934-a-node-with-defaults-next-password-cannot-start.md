# D934. A node that has taken `default`'s next password cannot start again

**Fixed.** An independent tester of users on several nodes found it, before any release had it.

**How it showed.** During a change of password, the line for `default` was given the new one. Running nodes took that, and one that then crashed refused to start.

**Cause.** The check at a start knew only `password_file`, and a running node also the file with `.next`.

**Fix.** Both read the passwords in the same way.

**Cost.** None. **Test.** `a_node_starts_with_a_line_for_default_that_has_the_next_password`.
