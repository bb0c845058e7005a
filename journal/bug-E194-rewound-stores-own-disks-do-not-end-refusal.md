# E194. The disks of a store that was just rewound no longer end the refusal

An independent check of [B133](bug-B133-refusal-over-two-histories-ends-without-etcd.md)'s fix found it on 3cd6f0bd. The build before that fix does not have it.

- **Promise:** recovery.md, Two histories: to keep the store's history, "give each node that `status` names the disk that belongs with the store".
- **Trigger:** a store that was rewound and never used meets disks that went on without it, so the cluster refuses. The operator puts back the disks that the rewind was made for.
- **How it shows:** `status` still says that nodes 0, 1 and 2 have the record of another history, and nothing is served. `tidemark accept lost-commits` ends that, and the store's data is served.
- **Cause:** such a node now leaves a note. `has_own_disk_back` (crates/coordinator/src/standby/disputes.rs:183) closes it only by the stamp that the record names, and a rewind clears the stamps (`Rewind::into_swap`).
- **Repeated:** in every run, with an embedded store and with etcd. It holds if the rewound cluster has run once.

**Fix.** At first, any disk from before the rewind ended the refusal. That exception is gone with `has_own_disk_back`, since putting disks back is no longer a choice ([730](730-only-a-choice-ends-a-dispute.md)).
The case requires that one `accept lost-commits` then serves the store's data.

**Test.** `E194_a_rewound_stores_own_disks_do_not_end_the_refusal.py` in `tests/bugs/cases`.
