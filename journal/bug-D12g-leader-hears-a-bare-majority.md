# D12g. A leader that is cut from two nodes of five strands shards

**Open.** This is what is left of [D12c](bug-D12c-leader-hears-half.md). The leader hears a majority, so it gives up on the two nodes, though a standby hears them all. Shards that had two copies there do not commit.

**Cause.** A leader does not know how many nodes a standby hears.

**Left to try.** Add that number to a coordinator's introductions, and give way to a standby that has heard more for some seconds. There was no time to check that this causes no storm of takeovers.

**Test.** The story `a_leader_that_hears_three_nodes_of_five_strands_no_shard`, which is expected to fail.
