# 730. Only a choice ends a dispute

**Problem.** The fix of B133 had each node keep a note of a dispute ([630](630-a-dispute-is-noted-on-every-node.md), [631](631-a-note-speaks-for-nodes-that-are-off.md)). Eight more ways to end the refusal unasked followed: B144 to B148, and B153 to B155.
All had one cause. An operator could choose a history by changing disks, so the code had to guess whether a change was a choice or an accident. It had five such guesses: a note held only for some terms, a store voided it,
a node's report silenced its entry, a node's own disk closed it, and a new note replaced the old.

| Option | Verdict |
| --- | --- |
| The three patches that B153 to B155 proposed | Not tried. Each earlier patch had siblings, and one caused D205 |
| A coordinator that has not read etcd leads without it only after `accept no-etcd` | Argued. B153 to B155 all end with an etcd that answers, so it mends none of them. It would also need an operator whenever a coordinator restarts in an outage |
| Count it as a choice if every node runs on a disk that the record names | Argued. A snapshot from before the histories parted is such a disk, so B148's old disk would pass |
| **A note only grows, and each commit in it counts until a record has it or an operator gives it up** | Chosen |

**The mechanism.** A note is a set: the latest commit of each era that each node, or the store, showed during a refusal. A node adds to its own file, so no coordinator can take anything out.
A standby judges a record by all the notes that it hears, as if those disks were there. The choice is in the record, so no note is ever erased.
A leader now also asks a joining node for its note. While etcd is down, commits that it showed cannot be given up, since it would return with them.
A note of 0.3.0 counts unless its node has since got a record of a new term, which is how that release showed that a dispute had ended.

**The model.** `models/two_histories.py` has three nodes, two histories, and any order of refusals, commands, and disks or stores that are emptied or put back. It finds no breach in two changes (17,844 states, which CI runs) or three (97,354), and catches each of five planted exceptions within two changes.
It was written after the first draft of the code, not before, and changed nothing in it.

**Cost.** Putting disks back takes `accept lost-commits` afterwards, if the other history made a commit. That settles D205, E194 and E197. A node that was ever in a dispute answers one more question as it joins.

**What is left.** If every disk that has the note is replaced or off, and the store too, nothing shows the dispute. The same goes for the moment before the first note is written.
A node with no record is given no note. Two workers of one node could each miss the other's addition, which the next report mends while the refusal lasts.

**Tests that changed.**

| Test | Change |
| --- | --- |
| Cases A86, D205, E194 and E197 | They run `accept lost-commits` after the disks are back, and require the same data |
| `end_on` in the simulator's `disputes.rs`, and `assert_refused` and `a_store_from_a_rewind_that_was_given_up_does_not_replace_the_history_that_went_on` in `wrong_disks` | The same, if the cluster asks |
| `every_worker_of_a_node_reports_the_last_note_…`, `a_note_is_not_replaced_until_it_has_been_judged` | Replaced by `a_nodes_note_of_a_dispute_only_grows_…`, since nothing replaces a note |
| `rig/disputes.py` | It reads the new file |
