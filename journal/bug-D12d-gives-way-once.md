# D12d. A leader gave way only once in 30 s

**How it showed.** A coordinator that was cut off for the second time kept the lead, and no shard committed for over 20 s.

**Cause.** The limit is there to stop coordinators from taking turns while the nodes really are down. It also held after the fault had ended.

**Fix.** The limit is lifted once the coordinator leads again and hears enough of the nodes.

**Test.** The story `a_leader_gives_way_each_time_that_it_is_cut_off`.

**Cost.** None known.

**An independent attempt.** It also lifted the limit for every new leader while all links were slow. That is [E13](bug-E13-leaders-take-turns.md), which is fixed.
