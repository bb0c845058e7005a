# A52. Disks that came back together hid what their stand-ins had committed

**Found by** an independent check of the fix for [A45](bug-A45-late-mount-and-two-mounts.md), as a shard that was out of service. Other scenes on real processes then lost data.

**How it showed.** Three nodes had two copies. Two of them had each started without its disk, and had been refilled in the directory underneath. They confirmed a write while the third was stopped.
Then every node started with its disk. With the coordinator on one of the two, the cluster was `healthy` and served the old value. So it did if all three had stand-ins. That breaks P1 and P18.
With etcd, the shard stayed out of service, and `status` said `restore this disk`, though the data lay underneath it.

**Cause.** The witnesses allow for one old disk at a time. But a node chooses a stand-in by itself, and one restart of the machines brings all of their disks back.

**Fix.** A stand-in that has accepted a record is tagged, and a copy of the tag lies beside the note (`node/stand_in.rs`). A node that then starts on a disk of that cluster without the tag deletes its `marks` and `record.*`.
That witness counts as an empty one, so one such disk is refilled as before, and with too many the coordinator waits. The node's warning and the guide say how to get back to the directories underneath.

**Test.** `disks_that_come_back_together_do_not_hide_what_their_stand_ins_committed` in `crates/cli/tests/wrong_disks.rs`, which also follows the remedy. It failed before the fix, and needs root.

**Cost.** If two of three disks come back while no coordinator leads, an operator must act, even if the third node has everything. Nothing shows that it does. Snapshots of every disk, put back after two stand-ins, need `tidemark rewind`. Each stand-in leaves a small file in its `data_dir`, and others beside the notes.

**Not chosen.** The returning node could wait until the cluster serves without it. But after a blackout three nodes need all three, so even one such disk would need an operator.

**What it does not cover.** The fix as first made caused [A54](bug-A54-current-disk-loses-its-record.md), so a disk now gives up its record only on proof that it has not run since. Disks with no such proof are [A55](bug-A55-old-disks-with-no-proof.md), which is open.
