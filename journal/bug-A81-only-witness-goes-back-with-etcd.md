# A81. A machine that was once the only witness takes the cluster back when it returns from a snapshot

**Fixed.** The independent check of old stores and former witnesses found it on 3dcb6e1e.

**How it shows.** With one copy, the machine that has etcd comes back from a snapshot, and confirmed writes are silently cut from the other machines' sound disks.

Promises: P54 ("repairs it, or refuses to serve"), P55 ("nothing is served from an old or empty disk"), P1. One of three witnesses goes back, not most, and that machine was never the whole cluster. No other disk ever fails.

Trigger: four machines in three zones, one copy, and a one-member etcd on machine 0. They are stopped in turn, machine 0 is snapshotted, and they are started, machine 1 last, so that it is no witness. After a blackout, machine 0 comes back from its snapshot. Its zone starts some seconds before the others.

**Cause.** The stop leaves node 0 as the only witness (leader/marks.rs, `fewest`), so it vouches for itself. alone.rs would wait for the other nodes, but not with etcd. leader/histories.rs questions a joining node only about a record that it holds as a witness, and only while there is one witness. Node 1 holds nothing newer, so it is admitted, its logs are cut back, and it becomes the second witness. Nobody is asked after that.

**Fix.** The witnesses never shrink to one, whatever the store (`members.rs`), and a record with a single witness is claimed only once every node has reported ([340](340-former-witnesses.md)).

**Test.** The simulator's `a_stop_in_turn_leaves_no_witness_that_could_vouch_for_itself_beside_an_old_etcd`. Also `A81_an_only_witness_goes_back_with_etcd_and_sound_disks_are_cut_back.py` in `tests/bugs/cases`.

**Cost.** After a stop in turn, a start needs the last two nodes.
