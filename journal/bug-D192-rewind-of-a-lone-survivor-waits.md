# D192. After a rewind with one node in the config, the cluster waits for the deleted ones

**Open.** An independent check of the operator's tools found it on 17b4b48b. It is a sibling of [D183](bug-D183-rewind-refuses-an-empty-store.md).

**How it showed.** Two of three machines were gone. The operator deleted them from the config, rewound, and only then added replacements. Nothing was served, and `status` asked for the deleted nodes, in 4 runs of 4.

**Cause.** A rewind takes its witnesses from the config, so there was one. A lone witness that has restarted needs a word from every node that holds a copy, and the layout still had the deleted ones.

**Tried.** While a rewind's lone witness was still the only one, a check heard just the nodes in the config. That worked, but caused [D197](bug-D197-snapshot-of-a-rewinds-survivor-leads-alone.md), and was taken out.
Refusing such a rewind would have made the guide's steps fail. Marking the nodes as drained would not have helped, since they still hold copies.

**Test.** `D192_rewind_of_a_lone_survivor_waits_for_deleted_nodes.py` in `tests/bugs/cases`.

**What to do.** Add the replacements to the config, and rewind again.
