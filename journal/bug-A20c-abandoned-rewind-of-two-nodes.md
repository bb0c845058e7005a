# A20c. A store from a rewind that was given up can still replace the record

**Open.** It is what the fix of [A20b](bug-A20b-store-from-an-abandoned-rewind.md) left.

**How it shows.** A cluster of two nodes is rewound and used. It is then put back from an earlier snapshot, and commits more. Later the first node's disk and store from the rewound history are put in.
The cluster serves that history, and what was committed since the snapshot is gone.

**The cause.** A20b refuses such a store only if most witnesses lack its rewind. One node of two is not most, and is taken for an old disk.
By reading, larger clusters are exposed too: three nodes whose rewound history ended with two witnesses, and four of which one is away. Neither was run.

**What would fix it.** Refuse when half of the witnesses lack the rewind and have made progress of their own, and let the operator choose. That also stops a pair of which one has only an old disk from before a rewind,
so it must look at the eras too. It was found late, and has not been tried.

**The test** `a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_of_two_nodes`, in `crates/cli/tests/wrong_disks.rs`, is expected to fail.
