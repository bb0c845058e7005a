# C938. A crash just after `ACL DELUSER` keeps it from a stopped node

**Fixed.** An independent tester of users on several nodes found it, before any release had it.

**How it showed.** One node was stopped, and the others were killed as the answer came. Once all ran again, the first let the user in, and `status` named the difference.

**Cause.** The ledger was saved up to 100 ms after the answer, and a save that failed was not tried again.

**Fix.** If a node is stopped, the answer waits up to a second for the save, and otherwise names that node. A failed save is tried again.

**Cost.** While a node is stopped, an edit takes one more sync. **Test.** `an_edit_names_a_stopped_node_until_it_is_saved_for_that`.
