# E57. Changing the peer secret as a coordinator's machine comes back empty ends every token

It is what the fix of [E56](bug-E56-new-secret-and-a-moved-coordinator.md) left. An independent check of the operator's tools found it by reading, and a test showed it on real processes.

**How it showed.** The secret was changed, and the first coordinator to lead afterwards ran on a machine that never had the old one, or had lost its disk. It drew a new key, and every older token got `BADTOKEN`. That breaks P32.

**Cause.** The former keys were on the other machines, and nothing sent them to a coordinator.

**An earlier attempt** took any node's key, and was not kept. Deleting those files is also how an operator replaces a key that has leaked, and one overlooked file then kept the leaked key in use.

**Fix.** Each join carries its node's former keys, encrypted with the present secret. A claim that cannot open the key for tokens counts the nodes that have joined.
It borrows their key only if at most one node with data lacks it, and more nodes than that have it. A fault takes one file, while an operator deletes all or nearly all.

**Cost.** An operator who deletes only the coordinator's file, of three or more, used to get a new key, and now does not. The manual has always said to delete every machine's.

**What the files cannot show.** If one of two nodes keeps its data and loses only that file, it looks like a deletion that missed the other. The key is replaced then, as before.

**Tests.** The three about lost, empty and overlooked keys in `crates/cli/tests/procedures.rs`, and `a_former_key_is_borrowed_after_a_fault_and_not_after_a_deletion_that_missed_a_node`.
