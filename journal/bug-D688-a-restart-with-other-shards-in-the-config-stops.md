# D688. `restart` stops a node for a config or a certificate on which it cannot start

**Fixed.** An independent tester of the operator's tools found it, and another the certificate.

**How it showed.** With `shards` or `copies` edited, `restart` stopped the last coordinator, which never came back. After half a renewal it stopped a node that had already refused its certificate.

**Cause.** A node checked only that its config loaded, and its users.

**Fix.** Before it stops, a node runs every check of a start that has no effect: files, certificates, open files, addresses, new ports, and whose a new `data_dir` is. It compares `shards` and `copies` with the leader's, and not with its own config, which may be the wrong one. `status` warns of a certificate that a node refuses. An order's proof is now good only once, so one that was refused cannot be replayed later.

**Cost.** One question to the leader for each order. **Test.** `no_node_stops_for_a_config_that_the_cluster_or_its_machine_would_refuse`, and the case of the certificate.
