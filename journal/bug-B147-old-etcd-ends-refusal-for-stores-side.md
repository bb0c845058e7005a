# B147. An old etcd ends the refusal if the node on the store's side is off

An independent check of [B145](bug-B145-empty-etcd-ends-refusal-for-stores-side.md)'s fix found it on 546e54c6. It is older than that fix.

- **Promise:** P54, and recovery.md, Two histories: "Nothing is then served or overwritten, even after restarts", and "it also holds while a node is off".
- **Trigger:** that of B145, but etcd goes back to a snapshot from before the histories parted. Nodes 0 and 1 start three seconds apart.
- **How it shows:** with no operator's choice, a read gives the old value and writes are confirmed. Both nodes' `dispute` files are rewritten, and get shorter.
- **Cause:** a standby that has a node's join, but no record yet, takes the old store's for the newest. No note lists that term, so `Notes::shown` (crates/coordinator/src/standby/notes.rs:81) gives nothing.
  `Judge::judge` (standby/disputes.rs:159) then spreads a note without node 2, which replaces the others.
- **Repeated:** in all three runs where node 2's history had one start. It held in three tries where that had six, in one where the nodes started together, and with an empty etcd.

**Fix.** Once a node reports a note that is new to the standby, `Notes::send` writes nothing until the standby has judged again. The same report has that node's record, so the judgement sees both.

**Tests.** `B147_an_old_etcd_ends_the_refusal_for_the_stores_side.py` in `tests/bugs/cases`, which showed the race in 2 runs of 3 without the fix, and `a_note_is_not_replaced_until_it_has_been_judged` in the coordinator.
The case now also waits until the notes have node 2's commits, since a slow machine may not have written them in three seconds.

**Cost.** A change to a note waits for one more read of the store. The first note does not.
