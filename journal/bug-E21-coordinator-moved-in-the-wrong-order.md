# E21. A coordinator that is moved in the wrong order leaves workers with no leader

**How it showed.** It is what the fix of [D10c](bug-D10c-unknown-coordinator.md) left. With etcd, the only coordinator moved to another node, and that node was restarted first. Its workers stayed out for as long as the old coordinator
led. [Journal 62](62-moving-a-coordinator.md) saw that order cost a rollback in one move of five.

**Cause.** Coordinators introduced themselves only to those that they knew. Here neither config named the other's, so the new standby could not say who led.

**Fix.** A coordinator that claims a shared store puts its address there. A standby that sees that leader write takes the address as an introduction. So it tells its workers, and introduces itself in turn.
The entry names the process that wrote it, so one that an earlier release has left behind is ignored. A copy of a cluster never uses it.

**Test.** The story `a_node_that_restarts_first_as_the_new_coordinator_finds_the_old_leader`. With real processes, that order cost no rollback.

**Cost.** A new, optional entry in the store. `status` still asks only the coordinators that its config names, so with the new config it finds no leader until the old one stops.

**An independent attempt.** The story passed for 12 more seeds, and the move on real processes again cost no rollback. By reading only: a stale address is ignored unless it names the record's own leader.
A forged one takes write access to etcd. It is then dialled like any colleague, and learns nothing without the peer secret. Nothing was found.
