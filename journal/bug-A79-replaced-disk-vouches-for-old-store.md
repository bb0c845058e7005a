# A79. If one machine returns from a snapshot after a blackout, a replaced disk can vouch for it, and the whole cluster silently goes back

**Fixed.** The independent check of the leader and its witnesses found it on 3dcb6e1e, and so did that of old stores and former witnesses.

**How it shows.** When one machine goes back to a snapshot, a machine whose disk was replaced long before vouches for it, and the whole cluster silently goes back too.

Promises: P54 (contract.md: "An old store loses nothing ... With two copies it repairs the store by itself once every node is reachable, even if one node's disk went back too"), P17, P18 and P1. Only one disk changes at a time, with `healthy` in between.

Trigger: ten machines with two copies and no etcd.
1. They are stopped one after another, the coordinator's last, and its disk is snapshotted. They are started again.
2. The disk of the machine that stopped last but one dies, and is replaced as recovery.md says. The cluster becomes healthy.
3. Writes are confirmed on every shard.
4. All lose power. The coordinator's machine comes back from its snapshot, and the other nine with their newest disks.

**Cause.** A stop in turn leaves two witnesses, and the snapshot's record names those. The replaced machine is no longer one of the nine witnesses, so it is refilled with shards but never given the record, and reports none for ever. `Quorum::vouches` (witnesses/quorum.rs) takes that for the one disk that may have failed, and so believes the other. The claim passes before any other node is asked (standby/claim.rs, ASK_EVERY_NODE_AFTER), and ignores the newer marks in their joins (`has_heard_more`, standby/mod.rs). Its new term then outranks the true record, and leader/histories.rs questions joining nodes only under a single witness.

**Fix.** Every node accepts the record after each start and each change of witnesses, and `healthy` waits for the first (`leader/bystanders.rs`). An empty disk no longer excuses a suspect ([340](340-former-witnesses.md)).

**Test.** The simulator's `former_witnesses_whose_disks_were_replaced_in_turn_do_not_vouch_for_an_old_store`. Also `A79_a_replaced_disk_vouches_for_an_old_store_and_commits_are_silently_lost.py`, `A79_a_former_witness_with_an_old_disk_vouches_for_an_old_store.py`, `A79_former_witnesses_that_were_once_away_vouch_for_an_old_store.py` in `tests/bugs/cases`.

**Cost.** One record is written for each start of a node.
