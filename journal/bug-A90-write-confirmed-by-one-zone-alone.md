# A90. With three zones, a confirmed write can lie in one alone

The independent check of recorded histories found it on 3dcb6e1e.

**How it shows.** Breaks P87, and with it P1. The contract: "With three zones or more and two copies, every shard serves again after one whole zone is lost".

Six nodes lie in three zones. One zone is paused for 2 s and later for 7 s, so its machines count as sick. All six then run, and `status` says `healthy`. One machine pauses for 0.3 s, which is less than a lease, while the durable port confirms writes. Then a zone that is not that machine's is killed. Some shards stay out of service, because only that zone has their confirmed writes.

**Cause.** The sick zone's copies were made again elsewhere, and do not move back during its stay (crates/coordinator/src/leader/placement/spread.rs). Two copies in one zone then suffice for a commit (`is_persisted`, crates/log/src/writer/mod.rs). It showed in 5 runs of 7, so run it a few times.

**Fix.** `CopyQuorum` is the one rule for which copies are enough. The writer, offers, stops, evictions and placement all ask it. In a cluster of three zones, the copies of one zone count as one. Copies also return to a zone that counts as sick. [331](331-two-zones-for-a-commit.md) has the options.

**Cost.** While a zone is away, a shard's commits wait for its one copy in the other zone.

**Test.** `two_copies_in_one_zone_confirm_no_write`, and the three stories after it. On real processes: `A90_a_write_is_confirmed_by_one_zone_alone_and_goes_with_it.py` in `tests/bugs/cases`.
