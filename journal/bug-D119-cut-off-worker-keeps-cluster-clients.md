# D119. Stock cluster clients stay on a cut-off worker for as long as the cut lasts

The independent check of ports found it on 3dcb6e1e.

**How it shows.** Cluster clients cannot use a cut-off machine's slots for as long as the cut lasts, though those serve elsewhere within a second.

Promise: P62, "any one machine can be lost or cut off ... and every shard commits meanwhile". The cluster clients work unmodified. CLUSTER SLOTS names the worker that answers each slot.

Trigger: one of three machines is cut off from the other two, and clients still reach it. Default settings.

**Cause.** Its workers' gateways keep their last view for ever. By it they still own their slots, so they give TRYAGAIN or INDOUBT after 3 s, and never MOVED or CLUSTERDOWN, nor close the connection (`other_server`, gateway/src/cluster/mod.rs). Only those three make a stock client ask for the slots again. `cluster_command` (cluster/topology.rs) also gives the dead map, and `cluster_state:ok`. A Redis master in a minority says CLUSTERDOWN. A client of a gateway can choose another, but a cluster client cannot.

**Fix.** After five leases without word, a gateway is [out of touch](352-gaps.md). Its cluster ports answer plain commands and `CLUSTER SLOTS` with `CLUSTERDOWN`. redis-py then reached the new owner 4.3 s after the cut.

**Test.** `D119_a_cut_off_worker_keeps_its_cluster_clients_for_ever.py` in `tests/bugs/cases`. Also `a_gateway_that_is_out_of_touch_sends_only_cluster_clients_plain_commands_away`.
