# C696. A write that waits out an outage keeps its old rights

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** A write waited for a stopped node, its user lost every right, and six seconds later it ran.

**Cause.** A change of rights reached the gateway's queue, but not the requests that its client already held. Chains were never checked again, nor was anything of a deleted user.

**Fix.** After each change the gateway withdraws every such request that its user may no longer send. One in flight still gets its reply. Any other fails when it would next be sent: as not run, or as in doubt if an attempt went unanswered. A blocking pop that may have run is left, so that what it took can be put back.

**Cost.** One test for each request sent, and a pass over the held requests for each change of users. **Test.** `what_waits_for_a_stopped_node_loses_its_rights_with_its_user`.
