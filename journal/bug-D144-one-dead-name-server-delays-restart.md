# D144. One dead name server delays a restart by 5 s for each node

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** While the first of two name servers is down, a node takes five seconds for each node in the config before it starts anything.

Promise: P20, P15. `status`, `drain` and `backup` wait as long.

Trigger: host names in the config, one lost name server of two, and a node's restart. Every name still resolves.

**Cause.** `crates/node/src/cluster.rs` looks up every node's name in turn, and the C library waits 5 s for each. The lookups come before any process starts, though a node needs few of them.

**Fix.** Up to 256 names are looked up at once.

**Test.** `D144_one_dead_name_server_delays_a_restart_by_five_seconds_a_node.py` in `tests/bugs/cases`.

**Cost.** A start still waits once for the C library's five seconds, and once more for every further 256 nodes.
