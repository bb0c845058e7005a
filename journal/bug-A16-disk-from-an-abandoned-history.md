# A16. A disk from an abandoned history replaces the record of the cluster that went on

**How it showed.** In an attempt to break [A2](bug-A2-one-lost-disk.md)'s fix. A cluster was started from a snapshot of every disk, and confirmed writes.
Then one node came back with a disk from the history that had been given up. The coordinator took that disk's record, said `ready`, and the writes were gone.
253b789 refused its store when it met such a disk. A disk from a clone that was made block by block does the same.

**Cause.** A claim takes the record with the highest term. Terms order one history, and the abandoned one had had more leaders.

**Fix.** An [era](bug-A11-snapshot-accepts-later-tokens.md) in which the store made progress was accepted by the witnesses, so every later record has it. If a newer
record lacks it, the two have parted. When two nodes are ahead of the store, it is the store that has strayed, and it is written again. With only one, the coordinator
waits five seconds for another, and then refuses and names that node.

The disk that comes back may hold the store too, and then no record is newer. So a witness also gives a record of an earlier term, and the coordinator refuses if two
nodes have a history that its own record lacks. One such node is taken for an old disk only if two others are of the record's term.

**Tests.** `a_disk_from_a_history_that_was_given_up_does_not_replace_the_one_that_went_on` (`wrong_disks.rs`), and
`histories_part_only_by_progress_in_an_era_that_the_other_would_remember` (`eras.rs`).

**Cost.** That disk must be emptied by an operator. A witness that is checked sends its whole record if that is of an earlier term.

**An independent attempt to break it** found [A20a](bug-A20a-disk-from-an-abandoned-rewind.md) and [A20b](bug-A20b-store-from-an-abandoned-rewind.md), on real processes. By reading, the five seconds count from when the coordinator
began to stand by, so one that has stood by for longer may refuse without waiting for a second node.

Its test also failed now and then. Once one node had parted from the store, the coordinator searched with no draft, so it did not judge a second node that answered later, and its refusal named
only the first. It now keeps the record that is in doubt, and judges later answers by that.
