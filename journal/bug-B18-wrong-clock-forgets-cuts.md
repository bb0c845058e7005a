# B18. With over 256 recovery cuts, a wrong clock forgets the oldest too soon

**How it showed.** The cluster kept the cuts of over 256 rollbacks, and the leader's clock was wrong by about `--session-ttl` or more, either way. It forgot all but the
latest 256 at once. A live session with uncommitted work from before those then got `BADTOKEN`, where it should have been told what it kept.

**Cause.** Each leader timed the cuts from when it took the lead. So that they could not pile up while leaders kept changing, it believed the wall clock past 256 of them.

**Fix.** No wall clock is read. A new, optional entry in the store says for how long leaders have led since every world-line below some number had ended, and the next leader
goes on from there (`coordinator/leader/retention.rs`). It is written with each rollback, and with another change at most once a second. With over 256 cuts, an idle leader writes it each
second too. Time that was not stored, or had no leader, does not count, so a cut is never forgotten early. The cuts that are kept are those of at most two retentions of counted time.

**Tests.** `a_wrong_clock_neither_forgets_a_cut_early_nor_keeps_it_for_long` and `cuts_do_not_pile_up_though_no_leader_lasts`, in `coordinator/leader/tests/retention.rs`.

**Cost.** About ten bytes in a swap each second while a cut is kept. With over 256 cuts, an idle cluster writes its store once a second.

**An independent attempt to break it.** By reading, no change of leader, old store or store without the entry makes a cut go early, and an idle leader keeps at most 256 without counting. The tests that replaced the old ones are stricter, since they run whole leaders on a store.
