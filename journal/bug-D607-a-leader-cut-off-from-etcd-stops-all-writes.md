# D607. A leader that alone cannot reach etcd stops all writes for ten seconds

**Fixed.** An independent tester of the leader found it in 0.4.0.

**How it showed.** With only the leader's path to etcd cut, no write was confirmed for 10.3 s.

**Cause.** The leader looked for a better standby only once a read had failed. Its write took five seconds to fail, and the read as long again. The simulator's store fails within a second, so its story passed.

**Fix.** It asks as soon as commits wait and the store has been silent for 0.6 s. A standby then tries a write that changes nothing, and answers only if that is quick. So a store that is slow or full for all still moves no lead.

**Cost.** Writes still wait for two to three seconds, since an election of etcd's must not move the lead.

**Test.** Its case in `tests/bugs/cases`.
