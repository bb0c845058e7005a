# D197. A snapshot of a rewind's lone survivor leads alone, and stops the cluster

An independent check of [D192](bug-D192-rewind-of-a-lone-survivor-waits.md)'s fix found it on 78e3718b. That fix caused it.

- **Promise:** with two copies, one old disk is refilled with no operator, and the cluster is `healthy` within 30 s (P17, P20).
- **Trigger:** after a rewind with one node in the config, that machine is snapshotted. Replacements join under the old ids, and confirm a write. After a power cut the survivor starts first, from the snapshot and the config that is in it.
- **How it shows:** the survivor claims the rewound record alone. When the others join, `status` says that they have `the record of another history`, and nothing is served. It offers `accept lost-commits`, which would give up the only real history.
  If the cluster was restarted twice before that, the others' record wins instead, but the survivor's gateway stays `not in touch with the coordinator` for over 30 s, and a restart mends it. The cause of that was not found. No write was lost in any run.
- **Cause:** `nodes_to_hear` (crates/coordinator/src/members.rs:77) now passes over the deleted nodes whenever that record is read. With one node in the config nobody else is heard, and the claim raises the old record's term.
- **Proposed fix:** pass over them only if the config has a second node, which the check then hears. With two copies a survivor serves nothing by itself, even after `accept one-witness`, so it gains nothing by leading. Its coordinator would need a restart with the new config. That was not tried.
- **Repeated:** 4 of 5 runs, so its case is `by_chance`. It holds before D192's fix (2 of 2), and if the config does not go back (2 of 2).

**Fix.** D192's fix was taken out, since a second rewind mends that bug, and this one invites a loss.

**Test.** `D197_a_snapshot_of_a_rewinds_survivor_leads_alone.py` in `tests/bugs/cases`.

**Cost.** D192 is open again.
