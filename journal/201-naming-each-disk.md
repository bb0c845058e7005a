# The record names each node's disk

## The problem

The record knew a witness only by its node's id. So disks that had been replaced could come back and vouch for an old record
([A55](bug-A55-old-disks-with-no-proof.md), [A58](bug-A58-replaced-machine-is-still-a-witness.md)), and with one copy an old disk confirmed writes
([A60](bug-A60-idle-shard-serves-from-a-wrong-disk.md)). Each earlier patch guessed from something nearby: a tag beside a mount note, or a worker's address. Each left a narrower case.

## The rule

A disk has a *stamp*, which is a random id and a count of starts, and the record names one for each node. [The manual](../crates/coordinator/src/witnesses/mod.rs) has the rules.
`models/named_disks.py` searches eleven scenarios of two to four nodes, about 200,000 states, in 13 s on six cores. It rejected each of these simpler rules:

| Simpler rule | What the search found |
| --- | --- |
| Another disk is only a suspect | Beside one empty disk, it vouches for an old record |
| A new disk votes as soon as it has the record, or on the change that names it | It and the disk that it replaces are each part of a majority |
| Half of the other witnesses may let a disk in | The same, with four nodes |
| An id, and no count | Two copies from before a restart outvote the third node |
| The node counts its own starts, as we first planned | An old copy catches up by restarting |
| The count is recorded before the disk has it | A crash in between makes a sound disk empty, and the cluster stops |
| Only disks on record ever vote | One of two witnesses can never be replaced |

## One copy: old or damaged?

The count is not enough for A60. A snapshot of a running machine has the right stamp. If that start were counted, the node's own disk would then be the old one.

| Option | Why not, or why |
| --- | --- |
| Serve nothing from a disk on which any shard fails to load | One bad sector stops a whole node, or a cluster of one, until an operator comes |
| Go by the loader's error | A file that was cut short or deleted looks just like an old one |
| **Ask whether the disk ever heard of the shard's last commit** | A damaged disk has a record that is as new as that commit, and an old copy has not |

The first two were argued, not built. An old disk accepts the current record within milliseconds, so a worker first notes in `stamp` how far the disk had got. That note stays until the start is counted.
We first left the note out on an empty disk. After a rewind, which forgets the names, such a disk then passed for a damaged one, and kept the node's own disk out. An existing test on real processes found that.

## What went, and what stayed

The tags of stand-ins, the deletion of a returning disk's record and `Standing::Replaced` are gone. We meant to delete `mount_note.rs` too, and could not.
A single node whose disk is not mounted has no record in reach, and would found an empty cluster or serve the old copy underneath. A command that formats a directory, as Kafka has,
would stop only the first, and would break every first start. So the note stays, with one rule for any number of copies: the node waits.

## What it costs in availability

- **With two copies, a node whose disk is not mounted waits** for that disk, a new one, or the deletion of its note. The other nodes serve meanwhile, but after a blackout three nodes wait for it. An empty or old disk that is mounted heals with no operator.
- **A new disk has no vote for one sync and two changes** after it has the record. If another of three witnesses fails just then, nothing commits until that one is back. `healthy` waits for this.
- **Several disks that are not on record stop the cluster,** even if they lack nothing. Before, some of those scenes served old values.
- **With one copy, an old disk serves nothing** until its node has its own back or an operator accepts it. Its idle shards used to serve. It is no use as one of three witnesses meanwhile.
- **With one copy, a node's shards wait for the slowest of them to load** if its disk missed the last commit, as it may after a crash, or if it is no witness. If one of them is then damaged, the rest need `tidemark accept disk`.
- **A start costs each worker two more syncs** of one sector, and the leader one change. Serving waits for neither the stamp nor that change. Each answer of a witness reads one more small file.

## What it cannot see

- A majority that goes back to copies from its current start, with the store. The model shows that loss. It is like a snapshot of every disk.
- Disks that were replaced before the upgrade, or before a rewind, until the first start after it has named the ones in use.
- With one copy, a faulty block-by-block copy of a current disk is a damaged disk, and its sound shards serve. If the original is then put back, it is refused as old, and `status` asks for the other.

## Tests that changed

| Test | Change |
| --- | --- |
| A60's two, in `procedures.rs` | They made an "old copy" by deleting a shard from the current disk, which other tests require to serve. They now use a copy from before a restart and a write, and demand the refusal |
| Those in `wrong_disks.rs` in which a directory stood in by itself | They demand the wait, and then delete the note or mount a new disk. They look for the leader's warning, not the node's |
| `a_directory_that_stood_in_…_though_the_note_could_not_be_written_again` | With no note at all, the directory must be found not to be on record, and be refilled |
| `a_disk_that_has_run_since_its_stand_in_keeps_its_record_…`, `a_disk_on_which_253b789_has_run_…` | They guarded the tags. `a_disk_that_has_run_since_its_stand_in_stays_on_record` replaces both |
| `an_upgrade_is_backed_out_on_etcd_…` | Old disks beside a new etcd are now refused by the claim, before any shard is loaded |
| `a_shard_that_must_wait_for_a_long_refill_keeps_its_owner` | The emptied disk keeps its stamp. Otherwise it would have no vote beside the stalled one, which a story in `named_disks.rs` now demands |
| `disks_that_change_places_lose_nothing` | The stamps stay with the nodes, or the story would no longer reach the rule that it guards |
| `a_deposed_leader_grants_no_lease_…` | Only with the bug planted, the operator is cut off, since an old status could end the story before the lease did |

## The independent check

It ran real processes, and judged each reply by the writes that had been confirmed.

| Scene | Result |
| --- | --- |
| One copy, and a snapshot from just before the last commit, with one node and three | Refused 12 times of 12, and the node's own disk served again |
| Eleven nodes, and an old disk on one that is no witness | Refused with one copy, and refilled with two |
| One, two or all nodes killed under load within half a second of a new disk's first stamp | `healthy` again 20 times of 20 |
| A replaced machine returns, and is then alone with a node that has lagged | No wrong answer |
| Upgrades from 496776a under load: one and two copies, etcd, a node down, a full disk | No wrong answer |
| Disks mounted over running nodes | **Confirmed writes were lost.** [A61](bug-A61-disk-mounted-over-a-running-node.md), now fixed |
| A60's first scene | **The write was still lost.** See below |

**A60's test had become less strict.** In its first scene a disk lacks one shard, another shard confirms a write, and the operator does as `status` said: `restore this disk`. That covers two pasts.

- *The disk is an incomplete copy.* This is now refused. Each stamp is kept with its directory's identity, and in any other directory it proves no age, so all of the node's shards must load.
  That costs a copied node one wait for its slowest shard. `with_one_copy_an_incomplete_copy_of_a_disk_confirms_no_write` failed before.
- *It is the node's own disk, and damaged.* The first test did exactly this, and then deleted the only disk with the write. It can pass only if sound shards wait for an operator, and other tests of 496776a require them to serve from the same bytes.
  So this is listed as a limit, and is not fixed. But our advice led into it twice. `status` asked for the whole disk. The manual asked for the node's `spool/`, and replacing that after a crash took a confirmed write from one of five sound shards.
  Both now say to overwrite nothing else, and `with_one_copy_a_write_to_a_damaged_disk_outlasts_the_repair_that_the_status_gives` follows them.

Two other changes had dropped a check, and both are back beside the new ones: the wait of a node whose note could not be written again, and disks that change places along with their stamps.
The second needed a fix to the story: no coordinator leads on such disks now, and it took a status from before the change for a healthy one.
The story of the long refill is as strict about the refill, but its first scene now waits, as the costs above say. The rest are as strict as before, or guarded code that is gone.
