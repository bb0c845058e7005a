# C930. An older edit brings a deleted user back on every node

**Fixed.** An independent tester of users on several nodes found it, before any release had it.

**How it showed.** A node missed an `ACL SETUSER`, and answered a `DELUSER` of that user while the others were stopped. Once they started, the user was back in every file, and `status` said `healthy`.

**Cause.** Of two changes that had missed each other, one won whole. The loser was made again only while its command was still unanswered.

**Fix.** A change carries a version vector and its last 32 commands, with passwords hashed. A node that meets two such changes [runs both sides' commands again](1050-users-on-every-node.md), in the order of their times. If it needs one that is forgotten, it turns the user off and logs that.

**Cost.** The ledgers that nodes send each other are larger. **Test.** `a_removal_at_a_node_that_has_missed_an_edit_is_not_undone_by_that`, and the tests in `crates/node/src/access/ledger.rs`.
