# A84. The only disk with the newest commits is refilled from an older history

**Fixed.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "No command or repair deletes or overwrites the only copy of anything unless it was asked to", and an old store is repaired or the cluster refuses to serve and says why (P54).

Trigger: three nodes, two copies, no etcd. Snapshots are taken while node 2 is down. All three then run, and confirm writes. By mistake machines 0 and 1 go back to the snapshots, and serve. Node 2 then starts, on the only disk that has the later writes. The cluster sees its later epochs, and refills it from the old history. It says `healthy`, no operator is asked, and after the next compaction the writes are on no disk.

**Cause.** `pass_fence`, crates/coordinator/src/leader/placement/mod.rs, raises a shard's epoch past a copy's, which lets the owner overwrite it.

**Fix.** That node is not admitted, and nothing is served until an operator chooses a history ([341](341-two-histories.md)). Only then does `pass_fence` let it be refilled.

**Test.** `a_rewind_from_its_record_keeps_the_commits_of_a_disk_that_was_left_out_of_a_snapshot`, and the test after it. Also `A84_the_only_disk_with_the_newest_commits_is_overwritten.py` in `tests/bugs/cases`.

**Cost.** Going back on purpose with only some disks takes `tidemark accept lost-commits`.
