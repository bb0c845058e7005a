# A616. A refusal that rests on etcd's note ends when etcd is emptied

**Fixed.** An independent tester who followed other testers' leads found it in 0.4.0.

- **How it showed.** Every disk went back to a snapshot, and only etcd's note showed it, so the cluster refused to serve. etcd then came back empty, and the cluster served the old values.
- **Cause.** The note only made a claim wait. No node wrote it down, since it named no commit.
- **Fix.** It names one, as [A615](bug-A615-etcds-note-of-later-commits-is-overwritten.md) says. Once most witnesses have reported without it, every node notes it as a dispute, which only the newest disks or `accept lost-commits` end. Noting it any sooner would leave a dispute's file after each ordinary failover.
- **Tests.** `a_refusal_that_rests_on_the_stores_note_outlasts_the_store`, `an_operator_can_give_up_the_commits_that_only_the_stores_note_shows`, and the case `A616_a_refusal_that_rests_on_etcds_note_ends_with_its_data.py`.
