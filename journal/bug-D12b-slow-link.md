# D12b. A slow link stopped a machine's shards, or all of them if it was the leader's

**How it showed.** With 300 ms added to one machine's packets, its shards answered nothing and were never failed over. With 200 ms each way on the leader's machine, no shard answered.

**Cause.** A worker replaced its link after half a lease with no answer, so it never saw a grant. Its joins and its lifeline counted as being heard.

**Fix.** A worker waits twice as long for each link until a grant comes in time, so a link that can bring a lease is kept. Until then it also asks for echoes, which wait for no store
(`uplink/lag.rs`). If all take over a third of a lease for two leases, it says that its link is slow. The leader then does not count it as heard or as up, so a leader whose own links are slow gives way.
If the leader hears enough others and there are two copies, it gives up on that worker after five more leases. The worker gets no shard back until its link is well.

With real sockets, a link that slow could not finish its handshake again, and only the lifelines' old links were left. So a worker that has had no link for three leases does not count as heard either.

**Tests.** The stories `a_link_that_is_slow_but_can_bring_a_lease_is_kept`, `a_machine_too_slow_for_a_lease_loses_its_shards_once` and `a_leader_whose_links_are_slow_gives_way`, and
`a_leader_gives_way_if_only_lifelines_reach_it` in `leader/tests.rs`. `a_slow_store_is_not_taken_for_slow_links` guards against the obvious wrong cure.

**Cost.** A field in each pulse. A second dead link in a row is replaced after a lease, and not half of one. For workers that use relays, see [D12f](bug-D12f-slow-link-with-relays.md).

**An independent attempt.** Links that were slow on and off, or jittered, and a slow store beside a busy event loop, caused no rollback in four shapes of cluster. With every link slow, leaders took turns: see [E13](bug-E13-leaders-take-turns.md).
