# B936. Removing a password beside another edit says that there is none

**Fixed.** An independent tester of users on several nodes found it, before any release had it.

**How it showed.** With edits of one user at three nodes at once, about 14% of the removals of a password got `no such password`, though they removed it.

**Cause.** An edit that had lost to another was made again, also if the winner had it already.

**Fix.** No edit is made twice at its node any more. The [merge](bug-C930-an-older-edit-brings-a-deleted-user-back.md) that replaces this passes over a password that is gone.

**Cost.** None. **Test.** `passwords_that_are_removed_at_several_nodes_at_once_were_all_there`.
