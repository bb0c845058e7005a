# E21. A coordinator that is moved in the wrong order leaves workers with no leader

**Open.** It is what the fix of [D10c](bug-D10c-unknown-coordinator.md) left.

**How it shows.** With etcd, the only coordinator moves to another node, and that node is restarted first. Its workers stay out for as long as the old coordinator
leads. [Journal 62](62-moving-a-coordinator.md) saw that order cost a rollback in one move of five. The guide gives the other order.

**Cause.** Coordinators introduce themselves only to those that they know. Here neither config names the other's, so the new standby cannot say who leads.

**What would fix it.** The leader could put its address in the store, where a standby would read it. It was not built.

**Test.** `a_node_that_restarts_first_as_the_new_coordinator_finds_the_old_leader` in `crates/verify/src/sim/tests/bad_links.rs` is expected to fail. It shows the
workers left out, and not the rollback.
