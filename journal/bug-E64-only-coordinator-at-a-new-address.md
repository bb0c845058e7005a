# E64. The guide could not replace the only coordinator's machine at a new address

**Found by** an independent check of the operator's tools, and shown again on real processes.

**How it showed.** Three nodes had two copies and no etcd, and node 0's machine was lost. The guide said to start its replacement with `coordinator = false`, which fails with `no node runs a coordinator`.
With `true`, it said to wait for `healthy`, which never came. That breaks P63. Nothing was lost.

**Cause.** The steps were written for a cluster with other coordinators. With only one, the other nodes dial its old address until they restart, and nothing is served before that.

**Fix.** The guide has steps for this case: change every config, and restart the other nodes without waiting for `healthy`. The system is unchanged.
Under load, that lost no confirmed write with three nodes restarted together or in turn, nor with five in turn. Each was run once.

**Test.** `the_dead_machine_of_the_only_coordinator_is_replaced_at_a_new_address` in `crates/cli/tests/procedures.rs` follows the new steps. Since only the guide was wrong, 539d363 passes them too.

**Cost.** None.
