# D167. Of two nodes, the sound one's shards never serve again once the store's machine is lost

**Fixed.** An independent check found it on real processes. The cause is from reading.

**How it shows.** Of two nodes at the defaults, the first is lost for good. The second's disk is sound and has the record, but no step brings its shards back.

Promise: "The listed steps end each wait", P63. recovery.md, "The cluster waits for witnesses", step 3: "Leave that node in the config with its empty disk, and rewind. Its shards stay out of service, and the rest serve."

Trigger: two nodes, one copy, no etcd. The coordinator's machine is lost with its disk, and replaced as the guide says. `status` names `tidemark rewind`, which refuses: "there is no store to go back to". No `accept` is offered, and `backup --without` needs a leader. So the confirmed data on the sound machine is out of reach for good. The guide never says to keep a copy of the store.

**Cause.** `crates/node/src/admin/rewind.rs` need a store, and never start from a witness's record. The coordinator has fetched that record, but writes it only with a claim, which the empty witness blocks. By reading, an emptied etcd does the same.

**Fix.** If every witness has reported and they cannot vouch for the newest record, the coordinator puts that record in its empty store, unclaimed. The witnesses' rules trust no store, so that is safe. `rewind` then starts from it.

**Test.** `D167_a_sound_nodes_shards_never_serve_again_once_the_stores_machine_is_lost.py` in `tests/bugs/cases`.
