# D142. A cluster that boots before its name server never comes back

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** After a blackout, a cluster whose machines start three seconds before their name server stays down for good.

Promise: P20 (healthy within 30 s of the last fault, with no operator), P18's blackout.

Trigger: host names in the config, each machine's own name in its /etc/hosts, and a name server that the same power cut took.

**Cause.** `crates/node/src/cluster.rs` leaves out every node whose name does not resolve, also on a temporary failure, and each of the three has its own coordinator left. So each runs knowing only itself. addresses.rs finds the others two seconds later, but only for processes that start afterwards, and none exits. `status` then asks for nodes that are running to be started.

**Fix.** Each coordinator goes on looking for the others' names, and introduces itself at any new address. They then tell their workers of each other. The list of coordinators, their ranks and the choice of relays now come from the config, and not from the names that resolved.
Waiting at the start for a temporary failure to end would not have covered a name server that is up and has yet to learn the names.

**Test.** `D142_a_cluster_that_boots_before_its_name_server_never_comes_back.py` in `tests/bugs/cases`. Also `the_choice_of_relays_does_not_depend_on_which_names_resolve`.
