# D12g. A leader that is cut from two nodes of five strands shards

**How it showed.** This is what was left of [D12c](bug-D12c-leader-hears-half.md). The leader heard a majority, so it gave up on the two nodes, though a standby heard them all. Shards that had two copies there did not commit.

**Cause.** A leader did not know how many nodes a standby hears.

**Fix.** While a shard is out of service or cannot commit, and as many nodes are unheard as there are copies, the leader asks the standbys whether they hear more (`leader/survey.rs`).
It asks by way of workers, since the cut may be between the coordinators. It gives way once one has said so for 8 s, and that one takes over ahead of its rank.
The lead passes only to one that hears more, so a cut that is the same for all moves nothing. Each coordinator does it once in 30 s, and ever less often.

**Tests.** The story `a_leader_that_hears_three_nodes_of_five_strands_no_shard` now tries all six cuts. `the_lead_goes_to_the_standby_that_hears_more_and_not_to_the_next_in_rank`,
`a_leader_keeps_the_lead_while_no_standby_hears_more` and `leaders_do_not_keep_giving_way_to_a_cut_that_follows_the_lead` guard against storms.

**Cost.** Two new messages, sent only during such a fault. The two nodes are still given up on first, which is a rollback. If the new leader is one of them, it gives up on the old leader's node, which is a second.

**What failed.** Giving way after 4 s. With real processes that came just before rebuilt copies would have put every shard back, and cost the second rollback for nothing.

**An independent attempt.** By running, in the simulator: 160 cuts of a leader from two nodes, some one way. Every shard committed afterwards, with at most one takeover and two rollbacks, and the story now asserts that bound too.
A leader that keeps the lead can also cost a second rollback, if a shard with only one copy left is evicted before another has been built. Clean stops of two nodes cost no takeover.
Two of the stories passed only for seeds at which node 2 led, so they now see to that. By reading, no standby answers the survey while etcd is broken, so such a cut is then not mended.
That breaks no promise. P62 is about one machine, in a cluster whose etcd works, and P20 counts from when the cut ends. Giving way would also stop every shard for ten seconds there, and the standby's precedence would not outlast them.
