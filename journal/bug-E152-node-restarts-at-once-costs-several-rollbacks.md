# E152. A node that restarts at once costs up to four rollbacks

The independent check of mirrors found it on 3dcb6e1e.

**How it shows.** P87: machines that fail together cost one rollback. P88, P89: with mirrors, a lost machine costs no operation on any other machine.

Trigger: kill -9 of one whole node, which is started again within the lease, as a service manager or a container runtime may. Nothing else fails. The players who are judged use only shards of the other two machines.

**Cause.** `failed_shards` (coordinator/src/leader/failures/mod.rs) fails only the workers that have rejoined so far, although a new supervisor shows that the node's other workers are dead too. Mirrors make the first rollback so quick that it is decided before the next worker joins. It ends every stream, so the next rollback finds "no mirror". That one also skips the flush if the first has not been announced yet (rollback.rs, `is_announced`), or if the survivors' last versions depended on the dead shards (`heard.deps`, which still speaks of the old world-line). So it undoes all that the other machines ran in between.

**Fix.** A join from a new supervisor fails every worker of the node's earlier run. If another machine is missing too, the rollback waits up to a lease for it to be heard, to restart or to be lost. A rollback forgets the old world-line's dependencies, and the next one asks for its flush once the world-line is announced. See [451](451-keeping-a-failure-local.md).

**Cost.** When one machine restarts while another is missing, recovery can begin up to a lease later.

**Test.** `machines_that_restart_within_the_lease_cost_one_rollback` in `crates/verify/src/sim/tests/mirrors/locality.rs`. On real processes: `E152_a_node_that_restarts_at_once_costs_several_rollbacks_and_others_work.py` in `tests/bugs/cases`.
