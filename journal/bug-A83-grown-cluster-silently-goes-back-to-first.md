# A83. A cluster that grew from one machine goes back to it, though the others join with newer disks

**Fixed.** The independent check of old stores and former witnesses found it on 3dcb6e1e.

**How it shows.** A machine goes back to when it was the whole cluster. The others join, and instead of stopping it they silently give up every later write.

Promises: P54, P17, P1. contract.md, Limits, lets such a machine serve its snapshot only "until another joins". No other disk ever fails.

Trigger: one machine with no etcd is snapshotted, with its config. The cluster grows to four machines in three zones, of which the last is no witness, as the tenth would be without zones. After a blackout the first comes back from its snapshot, and the machine that is no witness joins three seconds before the other two.

**Cause.** `leader/histories.rs` `question_for` asks a joining node only if it has a mark, and only while there is one witness. A node that was never a witness has no mark, though its stamp and its logs are of the later history. It is admitted and made the second witness, and then nobody is asked. A refusal is kept only in memory (lib.rs `refuse_to_lead`), so the restarted coordinator tries again until that node is the first to join.

**Fix.** Every disk now has a record, which names the last commit known to be announced. Each node shows that as it joins. A history that lacks it stops, and the store notes why ([341](341-two-histories.md)).

**Test.** The simulator's `a_disk_with_later_commits_stops_an_old_history_until_the_newest_disks_are_back`. Also `A83_a_grown_cluster_silently_goes_back_to_its_first_machine.py` in `tests/bugs/cases`.

**Cost.** About 70 bytes in each change of the record.
