# E176. `drain` says that the last running coordinator's node can be stopped

An independent check of the operator's tools found it on b27e8722. It is a sibling of E167.

**How it shows.** Six nodes with etcd, at the defaults. Nodes 0 and 1 are drained and stopped in turn, and `status` says `healthy` after each. `drain 2` then says that the node "can be stopped". Stopping it stops every shard.

Promise: P53, and the changelog's "`drain` warns of the only coordinator". Nothing is lost. By reading, it is the same if the other two have died.

**Cause.** crates/cli/src/drain.rs:44 counts the coordinators in the config, and not those that run.

**Proposed fix.** Warn unless a coordinator on another node answers.

**Fix.** Another coordinator counts only if it takes a connection, and its node is not draining.

**Test.** `E176_drain_clears_the_last_running_coordinator.py` in `tests/bugs/cases`.
