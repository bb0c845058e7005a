# D50. On etcd, `drain` freed a node that was still a needed witness

**Found by** an independent check of the core, on real processes, in three runs of three. 253b789 did not have it.

**How it showed.** Two nodes had one copy, and one of node 0's shards had lost its files. `drain 1` said that node 1 could be stopped, and stopping it took every shard out.
With an embedded store the command waited for ever instead. That breaks P20, P53 and P63.

**Cause.** A node becomes the only witness only once all its shards have loaded ([A18](bug-A18-wrong-disk-accepts-alone.md)), so the drained node stayed one.
The fix for [D42](bug-D42-drain-of-a-needed-witness.md) reported such a node only with an embedded store, and never the node that has the store.

**Fix.** With one copy, `status` reports every drained node that is still a witness, and `drain` waits. If the only other node has a shard that cannot be loaded, no wait would help.
`status` then names the shard, and `drain` fails and says to restore it or to add a node. The node stays drained, and the sound shards serve.

**What was passed over.** Letting node 0 become the only witness would let the drain finish. But a shard that does not load may mean an old disk, and `status` asks for the right one.
If the store were lost too, what had been confirmed on the old disk would be silently gone. That is A18 again.

**Tests.** `a_drain_frees_no_needed_witness_on_etcd_either` and `a_drain_says_that_its_node_must_stay_while_the_only_other_has_a_shard_that_does_not_load` are in `crates/cli/tests/procedures.rs`.
Both failed before the fix. They also add a node, and require the drain to finish.

**Cost.** A cluster with one copy and a lost shard cannot shrink to that shard's node alone.

**An independent attempt.** In about 55 drains, switching off only the nodes that were called free never stopped the commits.
