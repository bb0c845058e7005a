# A109. A backup silently saves another cluster that has one of the config's addresses

The independent check of the operator's tools found it.

**How it showed.** A drained machine joined a new cluster. `backup` with the old config succeeded, and held none of the old cluster's 100 keys.

**Cause.** A command took whichever cluster answered first. `restore`, `import`, `drain`, `accept` and `init` chose in the same way, and `status` listed the other cluster's processes.

**Fix.** Each of them but `status` begins with a roll call, in `node/src/admin/roll_call.rs`. `status` tells each supervisor which cluster it means. [401](401-a-roll-call-before-each-command.md) has the options and the cost.

**Tests.** `crates/cli/tests/other_clusters.rs`, and the case in `tests/bugs`.
