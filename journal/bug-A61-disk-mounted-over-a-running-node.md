# A61. A disk that is mounted over a running node shares the old one's stamp

**Fixed.** An independent check of [journal 201](201-naming-each-disk.md) found it on real processes.

**How it showed.** Three nodes with two copies each had an empty disk mounted over their own while they ran, with `healthy` in between. They were stopped, and started on the first disks, as after a reboot with the old `fstab`.
The cluster was `healthy`, and every counter that had been confirmed at 5 read 3.

**Cause.** A running worker writes a lost stamp back from memory, and only a new process asked to be counted. So both disks had the stamp on record.

**Fix.** A worker that finds its marks gone, or its directory replaced, asks to be counted as at a start. The second case covers a faithful copy of an idle node, in which no file differs. The same scene now waits, and says which nodes have an old disk.

**What it costs.** With one copy, a node that dies while a disk is mounted over it by mistake needs `tidemark accept disk` for the one underneath, even if that lacks nothing.

**Tests.** `disks_that_come_back_together_do_not_hide_what_was_committed_on_those_mounted_over_them` in `crates/cli/tests/wrong_disks.rs`, and the simulator's `nor_do_two_disks_that_were_replaced_while_their_nodes_ran`.
