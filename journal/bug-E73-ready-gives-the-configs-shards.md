# E73. `ready` gives the config's number of shards

**Fixed.**

**Cause.** The line was made from the config, though the number is fixed when a cluster is founded. It now comes from the coordinator's status, with a warning if the two differ.

**Test.** `a_node_says_how_many_shards_the_cluster_has_and_not_how_many_its_config_names`, in `crates/cli/tests/procedures.rs`.
