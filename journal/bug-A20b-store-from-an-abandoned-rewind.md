# A20b. A store from a rewind that was given up replaces the witnesses' record

**How it showed.** As [A20a](bug-A20a-disk-from-an-abandoned-rewind.md) did, but the disk that came back held the store too. Both other nodes gave up their committed writes for its history.

**Cause.** A witness that lacked the store's rewind was never taken to have parted from it, since every witness lacks it just after `tidemark rewind`.

**Fix.** A store makes progress only once most of its witnesses have accepted it. So the coordinator refuses a store that has made progress since its last rewind, if most of its witnesses lack that rewind.

**What it left.** A store that was rewound and never used was still taken. Of two nodes, one that lacked the rewind was not a majority, and was taken for an old disk.

**Test.** `a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_that_went_on` in `crates/cli/tests/wrong_disks.rs`. The coordinator led with that store before the fix.

**Cost.** An operator must delete that store, and empty its disk.

**An independent attempt to break it** was by reading, and found the cases of [A20c](bug-A20c-abandoned-rewind-of-two-nodes.md).
