# D38. A machine whose link brings a lease only at times is given shards again and again

**Open.**

**How it showed.** One machine's packets stayed 200 to 300 ms late, on a loaded host. It cost three rollbacks in 53 s. Once, a sound node's shards were moved onto it because its own gateway could not reach that node. No confirmed write was lost.

**Cause.** [D12b](bug-D12b-slow-link.md) keeps shards from a worker only while it says that its link is slow, and one grant in time ends that. The leader then evens out the shards, and believes that node's complaints ([D12e](bug-D12e-cut-between-two-nodes.md)).

**Tests.** The story `a_machine_whose_link_brings_a_lease_only_at_times_loses_its_shards_once` has five rollbacks in two minutes. `the_word_of_a_node_that_lost_its_shards_for_a_slow_link_moves_none_for_a_while`, in `leader/tests/reach.rs`, shows the complaint.
