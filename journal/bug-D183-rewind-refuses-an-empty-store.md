# D183. `rewind` refuses an empty store, though one disk has the record and every write

An independent check of the operator's tools found it on 15991d7d.

- **Promise:** operations.md: etcd "needs no backup". recovery.md: "If too many witnesses have lost their record, restore a backup, or rewind". `status` advises that rewind too.
- **Trigger:** two of three machines lose their disks, with two copies. That takes the embedded store, or most of etcd, which the guide then says to empty.
- **How it shows:** the cluster waits for witnesses. `rewind` says `there is no store to go back to`, even with `--from` and the third node's files. No command serves that node's data, so all since the last backup is out of reach. If the store is kept, the same rewind brings back every key.
- **Cause:** `Plan::make` gives `NoStore` before it looks at `--from` or at this machine's records (crates/node/src/admin/rewind.rs:79 and 235). The store is not written again, since no claim gets far enough.
- **Repeated:** 3 of 3, with etcd and without.

**Fix.** With `--from`, the rewind begins from that record, and makes the store if it is missing or empty. No store then names the cluster, so the record is refused if this machine's disks are all another cluster's. The refusal without `--from` names that flag.

**Cost.** A rewind that is refused or not confirmed may leave an empty store, as a start would.

**Test.** `D183_rewind_refuses_an_empty_store_beside_a_whole_disk.py` and `D183_rewind_refuses_a_missing_embedded_store.py` in `tests/bugs/cases`.
