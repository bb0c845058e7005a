# A30. A second upgrade threw away what the earlier release had committed since the first was backed out

**Found by** an independent check of the operator's tools, on real processes.

**How it showed.** A cluster of 253b789 was upgraded. The operator backed out by putting back the saved store, or by unpacking the saved files over each node's directory, and the earlier release confirmed more writes.
The next upgrade was `healthy` at once, and all of those writes were missing. That happened in nine runs of nine, with one, three and five nodes. It came with the fix of [A1](bug-A1-old-disk-votes.md).

**Cause.** The earlier release does not know the witnesses' records, so it left those of the first upgrade on the disks. Records are ordered by their terms first, and its store has none. So the store looked like an old copy, and was written again.

**Fix.** A record keeps the last mark that the earlier release made, in the optional entry `upgraded-at`. It does not replace a store if that store, or any disk, shows a later change by such a release.
The coordinator then changes nothing, and says how to keep either history.

**Test.** `the_record_of_an_upgrade_that_was_backed_out_replaces_nothing_that_came_after_it` in `crates/server/src/coordinator/standby/tests.rs`. It failed before the fix.
The independent check's case was run again in six forms. Each was refused, and had every write after the `tidemark rewind` that the error asks for. Both controls started with no refusal.

**Cost.** That second upgrade needs a rewind, which ends every token. Directories that were replaced whole need none.
If the earlier release was started from an older copy than the one that was upgraded, and has made fewer changes since, only the times show it. A clock that was set back before the upgrade can get a store refused that is only old, and the error's second remedy mends that.

**What would not do.** Choosing the earlier release's history with no operator, since both may have confirmed writes. Dropping the record from each disk that has a newer bare mark would miss the nodes that were not among that release's three witnesses.

**An independent attempt.** A check made 60 random back-outs, and 14 more with etcd. One lost writes, which is [A36](bug-A36-back-out-and-a-lost-store.md). In seven, the abandoned upgrade had itself been rewound, and the refusal came back after the rewind.
A second rewind mended both of the two in which it was tried. That is [D49](bug-D49-rewind-after-a-rewound-upgrade.md).
