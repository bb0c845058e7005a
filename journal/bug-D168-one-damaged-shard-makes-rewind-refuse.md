# D168. With one copy, one damaged shard makes `rewind` refuse, so the sound shards never serve

**Fixed.** An independent check found it on real processes. The cause is from reading.

**How it shows.** With one copy, a single damaged shard makes `rewind` refuse the newest store, so a cluster that needs a rewind never serves its sound shards.

Promise: "The listed steps end each wait", a damaged disk's sound shards go on serving.

Trigger: two faults. Of two nodes, the second loses its disk in a blackout, and one shard on the first is damaged. The guide says to rewind. That says to put a newer store in place, though there is none. `accept lost-shards` and `backup --without` need a leader, which needs the rewind. Moving the shard's directory aside changes nothing.

**Cause.** `lost_shards` (crates/node/src/admin/rewind.rs) excuses only the shards of wholly empty disks, and `check_logs` fails on any other.

**Fix.** With one copy, a log that falls short counts as lost if no disk has seen a later commit than the store. The command and the coordinator both pass over such a shard. The command still refuses if it sees every disk in place, since no rewind is then needed.

That exception caused A118 and A124, and is gone. The operator now names such shards ([732](732-a-rewind-gives-up-what-is-named.md)).

**Test.** `D168_one_damaged_shard_makes_rewind_refuse_so_the_sound_ones_never_serve.py` in `tests/bugs/cases`.
