# D182. After a power cut, one damaged shard stops every other machine's shards

**Open.** An independent check of the operator's tools found it on 15991d7d. A85's fix caused it.

- **Promise:** recovery.md: beside a damaged shard the sound ones go on serving, and `backup --without` "works for any shards that are out of service" (P177).
- **Trigger:** every machine loses power under load, and one shard's files are damaged. With two copies it was seen once, with shards lost on every disk.
- **How it shows:** every sound shard stays `loaded, and waiting for shard 4, whose last commit the store has and no disk has heard of`. `status` tells the operator to put the newest disks back, though they are in place.
  The first step of "A shard that is lost for good" fails: `shards 0-5 are out of service ... add --without 0-5`. So something must be given up before the rest can be saved.
- **Cause:** a commit goes to the store and the witnesses at once, so a power cut may leave the store one change ahead. `shard_beyond_every_disk` (crates/coordinator/src/leader/disks.rs:178) then waits for every shard of that commit, even once other shards have loaded that very commit from their logs.
- **Tried:** [one rule was built, and taken out](635-damaged-or-old.md), since it could lose confirmed writes. Three others were argued there.
- **Repeated:** 2 of 2 runs, at the 12th and the 14th power cut. It holds if the cluster was idle.

A later check also saw that, with one copy, the damaged node's own sound shards often stay out of service. The case does not look at those.

**Test.** `D182_after_a_power_cut_one_damaged_shard_stops_all.py` in `tests/bugs/cases`.

**What to do.** Follow what `status` says of the damaged shard.
