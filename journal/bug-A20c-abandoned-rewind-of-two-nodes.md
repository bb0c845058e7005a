# A20c. A store from a rewind that was given up can still replace the record

**How it showed.** A cluster of two nodes was rewound and used. It was then put back from an earlier snapshot, and committed more. Later the first node's disk and store from the rewound history were put in.
The cluster served that history. The same went for three nodes whose rewound history ended with two witnesses, four with one away, a lone node's disk, a rewound store that had never been used, and a later rewind that had had fewer leaders.

**Cause.** [A20b](bug-A20b-store-from-an-abandoned-rewind.md) refused such a store only if most of its witnesses lacked its rewind. Any fewer were taken for old disks. And a claim asks only the store's own witnesses, which may be just the disk that came with it.

**Fix.** A rewind gives up what was committed before it was run, and no more. So the record keeps its time (`Rewound`, in `coordinator/rewind.rs`). One node whose record lacks the rewind, and was changed after that time, is enough for a refusal.
It is the same if the store is the one that went on. A leader judges each node that joins too (`leader/histories.rs`), before that node cuts a log. With a single witness it first asks for the node's record, which also closes that gap for [A16](bug-A16-disk-from-an-abandoned-history.md).

A store that lacks the rewind and was changed before it is only old. It is now written again on one node's word, unless another machine lacks the rewind too.

**What would not do.** The eras alone. A disk from the history that the rewind gave up may have eras that nobody else remembers, just as one that went on afterwards has. Only the time tells them apart.
[A27](bug-A27-abandoned-rewind-and-a-wrong-clock.md) uses them as well, for the nodes whose records the rewind's first claim saw.

**Tests.** In `crates/cli/tests/wrong_disks.rs`, `a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_of_two_nodes` and the others that use `Histories`. Each of those that expects a refusal failed before the fix.
`a_machine_that_has_only_gone_back_to_before_a_rewind_rejoins_by_itself` guards the other side. The standby's own tests have both sides, and the majority, with given times.

**Cost.** An optional entry in the store, `rewound`. One such disk stops the whole cluster until an operator chooses. So does a mark from a clock that was ahead, if `rewind` could not read that mark.
A leader with a single witness admits a node from an earlier term only once that node has read its record from its disk.
A store that is its own only witness still serves its own shards until another node joins, since it has nobody to ask.

**An independent attempt.** Running the tests' cases with a clock that was ahead at the rewind found [A27](bug-A27-abandoned-rewind-and-a-wrong-clock.md). On real processes with two copies, three rewinds of a loaded cluster that then did without etcd caused no refusal.
Reading found no way for one old disk of the same history to cause one while the clocks are right.
