# E23. A needless rollback as slow links recover

**How it showed.** It came with the fix for [D12b](bug-D12b-slow-link.md). The story of [E13](bug-E13-leaders-take-turns.md) failed in CI once other changes had moved its timing. Every link had been slow for 90 s, and a second after they
recovered there was a rollback. Three seeds of eight did the same.

**The cause.** A slow link is held against its worker only while the leader hears enough others. But its time was counted from when it became slow. So as soon as most workers had said that their links were well again, the last was out of time.

**The fix.** That time counts only from when the leader last heard too few. The story that failed is unchanged.

**The test** is `the_last_of_many_slow_links_to_recover_costs_no_rollback`, in `sim/tests/bad_links.rs`. Seeds 0, 1 and 5 rolled back before the fix.

**The cost.** A link that stays slow after the others recover keeps its shards for five more leases.

**An independent attempt to break it** was by reading, and found nothing.
