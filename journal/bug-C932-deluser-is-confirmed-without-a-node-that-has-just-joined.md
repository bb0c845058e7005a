# C932. `ACL DELUSER` is confirmed without a node that has just joined

**Fixed.** An independent tester of users on several nodes found it, before any release had it.

**How it showed.** Between the two steps of adding a node, a deleted user wrote there for up to a second after the answer.

**Cause.** An edit went only to the nodes in the config's file.

**Fix.** A node asks all the others for changes before it admits anyone. They now remember one that their config lacks, if it proves that it has the peer secret, and send it their edits. They take its edits too.

**Cost.** If such a node's machine vanishes, edits name it in an error for ten minutes. A supervisor that restarts with the old config does not know it until it asks again. **Test.** `an_edit_waits_for_a_node_that_has_joined_before_the_config_here_has_it`.
