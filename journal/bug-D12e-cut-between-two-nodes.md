# D12e. A cut between just two nodes is reported, and not mended

**How it showed.** Each one's gateway could not use the other's shards for as long as the cut lasted. Other gateways could, and `status` said which worker could not be reached.

**Cause.** Shards were moved only on the word of two nodes ([D12a](bug-D12a-unreachable-node.md)), so that one gateway that is cut off does not empty every other node.

**The first fix.** If a node names just one other for 5 s, that one is *avoided*: its shards move away with no rollback (`leader/reach.rs`). At most two nodes are avoided at once.
The gateway goes on calling a worker whose shards have left (`core/probes.rs`), so they stay away until a minute after the cut last showed. That also ends D12a's moves to and fro.
With real processes, both gateways used every shard again after 10 s.

**What that left.** Both gateways work only if neither machine owns a shard, so no placement needs less memory than this one. Of three nodes, one would hold everything, and running out of memory there
would fail every gateway. So a node is avoided only if the rest stay within three quarters of `max_memory`. With no limit, each may get 256 MiB more than the loss of one machine would give it.
With two copies that always allows the first of the two.

**The second fix.** Requests, messages and chains' steps now go [through a third node](582-tunnels.md) while the direct path is broken. The shards still move if there is room.

**Tests.** The stories `shards_leave_a_node_that_one_gateway_cannot_reach` and `a_cut_between_two_gateways_machines_moves_their_shards_once_though_it_flaps`.
`two_machines_that_are_cut_apart_use_every_shard_though_the_rest_have_no_room` and `tunnels_outlast_the_loss_of_the_workers_that_carry_them` guard the second fix, as does the case `D12e_a_gateway_cannot_use_shards_across_a_broken_link.py`.

**Cost.** Two machines serve no shard during such a cut, and for a minute after it. A new leader does not know that they were avoided, so their shards return and leave once more.

**What failed.** Ending the calls at the first answer. A cut that flapped then went unseen, and the shards came back into it.

**An independent attempt.** By running, in the simulator: 40 cuts of a minute between two nodes, one way and both, and 40 runs with a gateway that was paused, starved or killed, or a worker that was held up.
No node was emptied for those, and no shard moved to and fro. It found [D37](bug-D37-complaint-credited-to-the-feeder.md), and tests of the leader alone found [D36](bug-D36-a-cut-fills-the-other-nodes.md).
By reading, disk space is not checked before a move, as in a drain. A copy that does not fit fails, and its move is dropped.
