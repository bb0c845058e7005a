# D137. A stop in turn leaves every witness in one zone

**Open.** It is narrowed, as the end says.

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it showed.** Six machines in three zones were stopped cleanly in the order of their ids, a second apart. Zones 0 and 1 were then started, and nothing served without zone 2. That breaks P87 and P52.

**Cause.** Each witness is dropped as it stops, so that the rest go on serving. The last two were in one zone.

**Fix.** The last stop [hands over](560-handing-over-at-the-last-stop.md) to witnesses in every zone. That entry has the costs.

**Tests.** The case in `tests/bugs/cases`, `after_a_stop_in_turn_the_cluster_starts_without_any_one_zone` and `a_stop_hands_nothing_over_to_nodes_that_have_failed`.

**On a busy machine** the case still failed in 2 of 4 runs. Load alone did not repeat that, in 54 runs. With every process paused at random, for 250 ms in 850 on average, it showed in 6 of 40. Two causes were found.

1. The leader planned a handover only if both of the last two witnesses had answered within half a second. If one was late, or the leader itself, it left without one.
   It now gives them the 3 s that it gives a witness that has lost its relay. That left 3 failures in 40. The test is `the_last_stop_waits_for_a_witness_that_is_only_late`.
2. A review that came while the store wrote the handover's first record made the old group the wanted one again. If the next change came before the next review, it undid the handover.
   With that mended too, 40 of 40 runs held. The test is `a_handover_stands_though_the_store_takes_longer_than_a_review`.

**Cost.** A last stop whose witnesses do not answer may take 3 s longer.

**What is left.** A leader that is told to stop gives up after 3 s with no progress, so longer stalls of those nodes or of etcd still leave no handover. A busy machine can cause those, so the case keeps its mark.

**It also shows with no stall.** An independent check found that on ba6d2ce1, and before the two fixes above too.

- **Trigger:** six nodes in three zones, with etcd, are stopped one or two seconds apart. The leader is the third from last, and the last two share a zone. It showed in 9 of 9 runs, and in none of 20 with 0, 0.3, 3, 5, 10 or 20 s between the last three stops.
- **Cause:** the successor logs `no longer leading: it hears from too few nodes` a second after it takes the lead. Its node is stopped before it leads again, so nobody hands over.
  By reading, `must_lead` (crates/coordinator/src/leader/stops.rs) is false, since this leader has seen no stop and no shard is in service.
- **Proposed fix:** do not count the nodes that the record lists as `stopped` toward a leader's isolation.

**Test.** `D137_a_new_leader_gives_way_just_before_the_last_stop.py` in `tests/bugs/cases`.

**What to do.** Stop the nodes together.
