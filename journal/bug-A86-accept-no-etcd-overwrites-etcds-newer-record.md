# A86. `accept no-etcd` overwrites etcd's newer record

**Fixed.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "No command or repair deletes or overwrites the only copy of anything unless it was asked to". "If all disks go back to one snapshot, the cluster serves that snapshot, unless etcd has a later record" (contract, Limits).

Trigger: three nodes, two copies. All start from a snapshot by mistake, while etcd is down. The operator believes that the disks are the newest, and runs `accept no-etcd`. No client writes. etcd comes back, with the proof that the disks are old. The cluster should say so. And once the newest disks are put back, they should serve. The command's warning does say to empty etcd first, if the disks are snapshots.

**Cause.** A leader that did without etcd writes its own record over etcd's, without comparing the two.

**Fix.** A leader writes over etcd's record only if its own has the last commit which that names. Otherwise it steps down, and `status` shows both sides ([341](341-two-histories.md)).

**Test.** The simulator's `a_leader_that_did_without_etcd_does_not_overwrite_its_later_commits`. Also `A86_accept_no_etcd_overwrites_etcds_newer_record.py` in `tests/bugs/cases`.
