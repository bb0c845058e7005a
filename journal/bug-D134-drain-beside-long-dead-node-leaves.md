# D134. A long-dead node and a drain leave two witnesses, so one more loss stops everything

**Fixed.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** A healthy cluster of three running machines stops altogether when one is lost, if one of the others is draining and a fourth died earlier.

Promise: P62, "With three machines, two copies and etcd, any one machine can be lost ... and every shard commits meanwhile". P20.

Trigger: a machine has died, and a node with a new id has been added, as the guide to monitoring offers. Later an operator drains a node, which keeps running. `status` says `healthy`. Then one other machine is lost.

**Cause.** A draining node stays a witness if fewer than three others are left, since "two witnesses need each other". But `needs_the_drained` (crates/coordinator/src/leader/marks.rs) counts every node on record that is not draining, the dead one included. So the witnesses become two.

**Fix.** Only nodes that are witnesses or are connected count towards the three.

**Test.** The simulator's `a_drained_node_stays_a_witness_if_the_third_of_the_others_is_long_dead`. Also `D134_a_drain_beside_a_long_dead_node_leaves_only_two_witnesses.py` in `tests/bugs/cases`.
