# A2. One lost disk takes the whole cluster, though there are two copies

**How it showed.** Node 0 came back empty, with the embedded store. Or an emptied member of etcd voted the store back. The other two disks held
every key, and nothing served again.

**Cause.** Only the store held the record. The witnesses had marks, with which they could refuse a store but not repair it.

**Fix.** Witnesses keep all of the store's entries, and a claim takes the newest record of the store and their reports ([A1](bug-A1-old-disk-votes.md)).
With two copies a damaged embedded store is set aside. A store that names a rewind which the newer record lacks is refused, and so is a clone's record.

**Tests.** `the_cluster_returns_by_itself_when_the_machine_with_the_store_comes_back_empty` in the simulator, and
`with_two_copies_the_store_may_be_lost_or_damaged_along_with_the_first_nodes_disk` on real processes. Tests that wanted an old store refused now want it
written again, with nothing lost.

**Cost.** A commit still waits for one round trip and one sync on a majority of the witnesses. But each is sent the cut and every shard's position, and
writes them: about 13 bytes a shard, so 1.7 kB at 128 shards and 106 kB at 8,192, where a mark was 128 bytes. The layout is sent only when it changes,
and a sector that has not changed is not written. With `strace`, a change was one write of 0.5 kB at 4 shards or 2.9 kB at 128, one of 128 bytes, and one sync.
Each worker of a witness has two files, `record.N.0` and `.1`, of twice the record's size and at least 8 KiB. So the first start after an upgrade
needs that much room on a majority of the disks. The store has two more entries, `term` and `lineage`.

Under `up`, the secret that seals the key for tokens lies beside the store. If that whole directory is lost, the data returns. So do tokens, by [the former keys](bug-C5-token-key-in-etcd.md) in `run/`, as a later review saw on real processes.

**An independent attempt.** Besides the faults under [A1](bug-A1-old-disk-votes.md), it followed the guide to replace a member of etcd and to empty all three, and upgraded on a
nearly full disk. It put back a store from before two founders were drained and removed, with five nodes and with thirteen. Those worked. It found [A16](bug-A16-disk-from-an-abandoned-history.md) and [D21](bug-D21-copy-is-not-repaired.md). Also, a record's file grew only once it was too
small, so a disk that filled just then took no more changes. It now grows when it is two thirds used (`a_record_always_has_room_to_grow_when_the_disk_fills`).
