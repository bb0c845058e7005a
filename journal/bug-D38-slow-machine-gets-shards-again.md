# D38. A machine whose link brings a lease only at times is given shards again and again

**How it showed.** One machine's packets stayed 200 to 300 ms late, on a starved host. It cost three rollbacks in 53 s. Once, a sound node's shards were moved onto it because its own gateway could not reach that node. No confirmed write was lost.

**Cause.** [D12b](bug-D12b-slow-link.md) keeps shards from a worker only while it says that its link is slow, and one grant in time ends that. The leader then evened out the shards, and believed that node's complaints ([D12e](bug-D12e-cut-between-two-nodes.md)).

**Fix.** A node whose worker cost a rollback while its link was slow is *doubted*, until that worker has not called its link slow for 45 s (`leader/roster.rs`). Shards are moved to it only if no other node can take them, or to leave a bad disk.
Its word alone gets no node avoided. Failover, copies, witnesses and leases do not look at this, so it strands no shard.

**Tests.** The story `a_machine_whose_link_brings_a_lease_only_at_times_loses_its_shards_once` had five rollbacks in two minutes before the fix, and has one.
`the_word_of_a_node_that_lost_its_shards_for_a_slow_link_moves_none_for_a_while`, in `leader/tests/reach.rs`, shows the complaint.

**Cost.** Such a node gets its shards back 45 s after its link is mended, and not at once. A cut that only its gateway reports is not mended meanwhile.

**What it does not cover.** A new leader does not know of the doubt, and a link that is well for over 45 s is trusted again, so either can cost one more rollback. A worker that is given up on for silence, and had not said that its link was slow, is not doubted.
The time that the first failover takes is unchanged: about 15 s if the slow machine was the leader's.

Both were later measured in the simulator, with four nodes and six seeds of two minutes each, and the checker passed every run. Neither was given a number, since neither breaks a promise on the list.

- With the leader's machine 300 ms late, another led after 5 to 8 s, and the one rollback came after 12 to 15 s. With 300 and 200 ms by turns it came after 29 s, in the second spell of 300 ms. P62 sets no time, and its check allows 30 s for every shard to commit.
- With a marginal link and the leader killed twice, four seeds had one more rollback for each new leader, and two had none. Each came 14 s after the change, in the link's next slow spell. So it had a fault of its own, as P21 asks.

**An independent attempt** found no reason to undo it. In the simulator, with one seed each and a node doubted, it ran a drain (three nodes, four, and four with relays), a cut between two sound nodes, a cut to the doubted one, a stalled disk, a dead node, and three nodes of four made slow in turn.
Every shard went on committing, only the dead node and the slow links cost rollbacks, and the checker passed. Two nodes, and every node doubted at once, were checked by reading: the doubt is ignored when no other node can take shards.
It found one more cost. A drain passes over the doubted node too, so with three nodes the last one takes every shard until the doubt ends, and needs the memory for them.
