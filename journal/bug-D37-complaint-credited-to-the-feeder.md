# D37. A cut between two nodes is never mended if one node feeds both gateways

**How it showed.** In a sweep against the fix of [D12e](bug-D12e-cut-between-two-nodes.md), some cuts moved no shard in a minute. The log named a third node as the one that could not get through.

**Cause.** A gateway that misses its own worker for a moment takes its feed from another node's, and keeps to that. Its complaints were credited to that node, which then seemed to name two nodes, and was not believed.
Likewise, two gateways with one feeder counted as one for [D12a](bug-D12a-unreachable-node.md), and one that changed its feeder could count as two.

**Fix.** A complaint carries the gateway's first seed, which is a worker of its own node. The feeder passes it on in that node's name.

**Test.** The story `a_cut_between_two_gateways_machines_is_mended_though_a_third_node_feeds_both`.

**Cost.** An address in the complaint, and a node's id in the pulse that carries it.

**An independent attempt to break it.** By reading, it found nothing. Every node has a worker, and its gateway's seeds begin with it. An address that the view lacks is credited to the feeder, as before.
A native client with the peer secret counts as the node of its first seed.
