# C931. A deleted user's connection stays at a node that was cut off

**Fixed.** An independent tester of users on several nodes found it, before any release had it.

**How it showed.** A user was deleted and made anew while one node was cut off. That node then took the new password, and the old user's connection there wrote on.

**Cause.** The ledger kept only the last line, so the node saw a change of rules.

**Fix.** A change says when its user was last deleted. A node that learns of a deletion treats the name as a new user's, in the step that puts the line in force.

**Cost.** None. **Test.** `a_node_that_has_missed_a_removal_closes_its_connections_though_the_name_is_in_use_again`.
