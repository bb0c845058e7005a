# D145. A node gives Debian's `127.0.1.1` to the cluster as its address

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** On Debian or Ubuntu, a node that is listed by its host name tells the cluster that it is at 127.0.1.1. `status` says healthy, and no gateway can use another node's shards.

Promise: `address` is how "others reach it".

Trigger: no fault. The config has host names and `listen = "0.0.0.0"`, and each /etc/hosts has the installer's usual line, `127.0.1.1 HOSTNAME`. It has one copy. With two, or without `listen`, the cluster never serves, and nothing names the cause.

**Cause.** `crates/node/src/cluster.rs` takes the node's own lookup as the address for others, and refuses only 0.0.0.0. The leader accepts three nodes at one loopback address, and each gateway then dials its own machine.

**Fix.** A loopback address is refused if another node is on another machine, and the message names /etc/hosts. Taking the address of some interface instead would be a guess.

**Test.** `D145_a_node_gives_debians_loopback_alias_to_the_cluster_as_its_address.py` in `tests/bugs/cases`. Also `a_loopback_address_is_refused_beside_another_machines`.
