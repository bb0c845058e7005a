# 882. A rename is one effect

**Problem.** `RENAME` logged the whole value again, so a board of 3M members could not be renamed. An effect had to assign and never compute, since redo is replayed over a snapshot that may be newer.
If the walk passes the new name before the rename and the old one after it, the snapshot lacks the value altogether.

| Option | Verdict |
| --- | --- |
| Charge less for the same work | Argued. It reaches about 7M members, and still logs tens of megabytes |
| Log one effect only while no snapshot is under way | Argued. A rename would then be refused or late by chance, or would keep abandoning a refill or a backup |
| Number the renames, and let the replay skip those that the snapshot shows | Argued, and wrong. Earlier effects on the new name, such as its deletion, would be replayed onto the moved value |
| **The snapshot's cursor allows for each rename** | Chosen |

A replayed rename is right if the old name is right at that point. So from a rename on, the cursor leaves out both names. If it had not written the value, it follows that through later renames, and writes it under its first name.
It writes those last. Otherwise a program that keeps making and renaming keys could keep the walk from ever ending.

The keyspace holds only the end of a linked list of renames, and each cursor holds its place in it. So with no snapshot under way nothing is kept. An undo marks its rename as undone.
A cursor must start where its redo starts, which is at the start of the open version. So `SnapshotCursor::default()` has gone, and `Store::begin_snapshot` takes the unsealed changes.

A load in parts deals keys out by their hashes. For a rename across two parts, one hands the value to the other through a channel. Each part takes its shares in the log's order, so none waits for ever.

**Checks.** `a_snapshot_is_exact_through_renames_and_their_undoing` plays 3,000 histories on a few names in two databases, and loads each both ways. The older tests of snapshots, undo and damaged redo draw renames too.
The simulator renames a key twice at each push. With `--plant "snapshot no renamed key"` it fails at seed 65.

**What it costs.** Redo may no longer be applied twice, or from before where a snapshot began. Nothing did that, since receipts do not allow it either. A rename counts as 16 effects toward a compaction.
A string or a small hash is still copied in memory, since it lies in one block with its name.

**Tests changed.**
- `a_walk_pays_for_each_element_and_for_the_bytes_that_it_reads`, `a_request_copies_only_so_much_however_few_elements_hold_it` and the worker's `one_command_may_log_more_than_its_workers_share_of_the_disk` used a rename as a long command. They now use only copies.
- The planted bug "log no cell of a renamed key" has gone with its code. "snapshot no renamed key" takes its place.
