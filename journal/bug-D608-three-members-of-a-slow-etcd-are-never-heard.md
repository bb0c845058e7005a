# D608. With three members, a slow etcd counts as down for good

**Fixed.** An independent tester of the services that a cluster uses found it in 0.4.0.

**How it showed.** With three members that each took two seconds to answer, etcd counted as down for good.

**Cause.** A call gave up before it raised its timeout. Once one round of the members took five seconds, the timeout never grew again.

**Fix.** It is raised after every round.

**Cost.** None.

**Test.** `members_that_are_all_slow_are_heard_in_the_end`.
