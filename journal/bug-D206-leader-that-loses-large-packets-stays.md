# D206. A leader that loses large packets stays while small reports arrive

**Fixed.** The simulator showed it, during the work on [D201](bug-D201-pauses-mislead-a-leader-about-lost-packets.md).

- **Promise:** the contract's "Progress", and "A sick machine loses its shards".
- **Trigger:** the leader's zone loses large packets, in a cluster with so few shards that every report is small.
- **How it shows:** it still led after 40 s in 14 of 24 seeds, though it cannot send the other zones a view.
- **Cause:** `must_lead` (crates/coordinator/src/leader/stops.rs) holds while the leader hears every owner.
- **A fix that was undone:** give way whenever most probes are lost. That caused [D203](bug-D203-leader-gives-way-to-nobody.md), which stops every shard. The leader must first learn that a standby's probes do arrive.

**Fix.** The leader already asks the standbys whether they hear more nodes, when too few are heard. It now also asks while most probes are lost, and on both sides a node whose probes are lost does not count.
So it gives way only to a standby that has done better for eight seconds. If every link loses large packets, each coordinator counts only itself, and the leader stays.

**Test.** The story `a_leader_whose_zone_loses_large_packets_gives_way_though_every_report_is_small`.

**With relays too.** A story of the same fault with relays passed only by its first seed, and failed in 42 to 47 of 60. It was there to guard the probing of coordinators beside relays, which it did by asking that the leader give way.
It now asks that the leader find itself cut off, pauses one that stays as the other stories do, and keeps all its other demands. That held in 8 of 8 seeds, and failed in all 8 with the probing taken out.
That the leader gives way by itself is left to the story above, whose odd seeds have relays.
