# D137. A stop in turn leaves every witness in one zone

**Open.** The fix below is not reliable. In a full run of the checks on a busy machine, the case ended with two witnesses in one zone. The cause is not known.

The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it showed.** Six machines in three zones were stopped cleanly in the order of their ids, a second apart. Zones 0 and 1 were then started, and nothing served without zone 2. That breaks P87 and P52.

**Cause.** Each witness is dropped as it stops, so that the rest go on serving. The last two were in one zone.

**Fix.** The last stop [hands over](560-handing-over-at-the-last-stop.md) to witnesses in every zone. That entry has the costs.

**Tests.** The case in `tests/bugs/cases`, `after_a_stop_in_turn_the_cluster_starts_without_any_one_zone` and `a_stop_hands_nothing_over_to_nodes_that_have_failed`.
