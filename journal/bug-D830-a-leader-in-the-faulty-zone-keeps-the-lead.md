# D830. A leader in the faulty zone keeps the lead, and idles sound machines or stops a shard

**Fixed.** Found by the simulator's `--half-broken`, whose check of room failed in seed 3273. The outage was found while staging a story beside it. Neither has been shown on real processes.

**How it showed.** In two ways, each for as long as the fault lasted. Nothing confirmed was lost.

- Of five machines, the leader's zone had two. The leader heard just one machine outside it, which its neighbour could not reach. All shards ended up on two machines, though the three outside the zone all reached each other.
- Of three machines, the leader did not hear one, and the other could not call the leader's worker. The copies on the leader's machine lagged, so two shards stayed out of service, though the other two machines could have served them.

**Cause.** The leader asked whether a standby would do better as if every silent node were dead. It did not ask while all shards committed, or if it missed fewer nodes than there are copies.
Asking would not have mended the first case: each side heard three nodes, and the count did not know that one of the leader's was left out for a broken path.

**Fix.** The roll call already tells it which silent nodes a standby hears (`leader/survey.rs`, `Verdicts::better_core`).

- While there is one, and some shard cannot commit, it asks whether a standby hears more.
- It adds them to the nodes that it would leave out. If those are more than two and more than any zone has, and every broken path that it knows has an end in its own zone, it gives way to a standby that hears *all* running nodes outside that zone.

A fault of one zone cannot idle that many for a leader outside it, so the lead does not come back. Taking the nodes that are left out off the leader's count was rejected, by argument: each of two leaders could then find the other better.
A first attempt never gave way. Its verdict lapsed for under a second about every six, which began the eight seconds again. Why it lapses was not traced. It now lasts for two seconds.

**Cost.** The lead moves after about 13 s, and the shards of the machines that the successor does not hear then fail over, with a second rollback. Faults in several zones at once could pass the lead to and fro, as seldom as for any other reason to give way.
Where zones differ in size, a leader in a small one stays while it idles no more machines than the largest has.

**Tests.** `a_leader_whose_zone_idles_more_machines_than_it_has_gives_way` and `a_leader_that_misses_one_machine_gives_way_if_that_keeps_a_shard_out_of_service`, in [the stories of half-broken zones](../crates/verify/src/sim/tests/half_broken.rs).
