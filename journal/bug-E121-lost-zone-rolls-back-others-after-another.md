# E121. After one zone was away twice, losing another rolls back everybody

The independent check of recorded histories found it on 3dcb6e1e.

**How it shows.** Breaks P88, P89. docs/promises.md: with mirrors, a lost machine costs the other machines' sessions nothing. docs/design.md: with three zones, "a shard's three copies lie in different ones". The contract asks that every shard keep two copies, but here it is the leader that has put two in one zone.

Six nodes lie in three zones. One zone is paused for 2 s and later for 7 s, so its machines count as sick. All six then run, and `status` says `healthy`. Another zone is killed. Sessions that never used that zone's shards are told that they lost work.

**Cause.** The zone's copies are made again elsewhere while it is away, and a sick machine is given no copy (crates/coordinator/src/leader/placement/spread.rs), though `Misfit` ranks a shared zone as worse than sickness. So for the whole stay each shard has two of its three copies in one zone. Losing that zone leaves too few for a mirror's offer.

**Fix.** A sick machine may be given a copy if that spreads a shard over more zones. `Misfit` already ranked a shared zone as worse than sickness, and `better_place` now leaves the choice to it.

**Test.** `copies_return_to_a_zone_whose_machines_count_as_sick`. On real processes: `E121_a_lost_zone_rolls_back_the_others_after_another_zone_was_away_twice.py` in `tests/bugs/cases`.
