# D149. Shards keep moving back to a machine that cannot reach their copies

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** After a one-way cut, the leader keeps taking shards that serve and moving them back to the machine on which they cannot, so they are down most of the time.

Promises: P62 (with two copies and etcd, any one machine can be cut off, and every shard commits meanwhile), and contract.md's "Progress", which assumes only that every shard has a reachable copy, and that the store and most witnesses work.

Trigger: five machines. Node 4's packets to the other nodes' workers are dropped, as by an egress rule. It still reaches the coordinators, and every node reaches it.

**Cause.** Its shards stall, fail over after a load's timeout, and serve. Node 4 then has the fewest shards and is still `is_willing` (leader/placement/census.rs), and as a copy it works, so `Moves::plan` (moves.rs) sends them back at once. There they wait for their copies until the next timeout. A load that never enters service is not held against its node (`review_loading`, placement/mod.rs), and `Ailments` blames the sound copies instead.

**Fix.** A worker probes each replica host to which a link has broken, until it answers, and names those to the leader (`worker/copies/unreached.rs`). It goes on after its shards have left.
A machine is sick while it cannot reach two nodes that are up and keep up with other owners (`leader/failures/cut_off.rs`).

**Test.** `D149_shards_keep_moving_back_to_a_machine_that_cannot_reach_their_copies.py` in `tests/bugs/cases`. The story `a_machine_that_cannot_reach_its_copies_gets_no_shard_until_it_can`.

**Cost.** A worker that restarts under the fault has no broken link yet. Once its machine's stay is over it is given shards one more time, and they are down for about five seconds.
