# E29. A deposed leader that does without etcd may overwrite its successor's record there

**How it showed.** It was found by reading [D33](bug-D33-old-member-breaks-etcd.md)'s fix. The leader must get through to etcd before it learns that it was deposed or cut off. About one in a thousand of the simulator's runs that do without the store now finds a record that it must not replace.
Its successor would lose the lead, and etcd would be old until the next claim.

**Cause.** A leader that went back to etcd replaced any record of its own cluster.

**Fix.** It steps down instead if that record has a later term. A rewind that nobody has claimed still gives way, and that is now logged.

**Test.** `a_leader_that_goes_back_to_its_store_replaces_no_record_that_a_later_leader_wrote`, in `coordinator/fallback.rs`. It also plants the old behaviour, and requires that to differ.

**Cost.** None.

**An independent attempt,** by reading and by running its test again, found nothing. The write is conditional on the revision that was judged, so a successor that writes in between is not overwritten. A later term that came to nothing only makes the leader step down and claim again.
