# A20a. A disk from a rewind that was given up replaces the record of the cluster that went on

**How it showed.** In an attempt to break [A16](bug-A16-disk-from-an-abandoned-history.md)'s fix. A cluster was rewound, then put back from a snapshot of every disk, and committed more.
One node came back with its disk from the rewound history. The coordinator took that disk's record and said `ready`, and counters that were committed at 2 read 6.

**Cause.** A record with a rewind that the store lacked was always taken, and a rewind leaps to a far higher term.

**Fix.** It is another history like any other, so two nodes must be ahead of the store. A cluster of one node has no second to ask, and takes the record as before.

**Test.** `one_disk_from_a_rewind_that_was_given_up_does_not_replace_the_history_that_went_on` in `crates/cli/tests/wrong_disks.rs`. It failed before the fix.

**Cost.** A store from before a rewind is refused, and not written again, if only one node has answered by five seconds after the coordinator began. Starting every node, or deleting the store, ends that.

**An independent attempt to break it** was by reading. It found one more cost: of two nodes, the first is refused if its disk and store are from before a rewind, until that store is deleted.
The fix of [A20c](bug-A20c-abandoned-rewind-of-two-nodes.md) removed that.
