# B617. A standby serves the old history after the leader was shown later commits

**Fixed.** An independent tester of the leader found it in 0.4.0.

- **How it showed.** While the cluster did without etcd, a node joined the leader with commits that its history lacked. The leader stepped down, and a standby that could not reach that node led 0.2 s later and served the old values.
- **Cause.** The leader kept the evidence in its own memory. Only a standby that could read the store spread it.
- **Fix.** A leader sends every worker the note before it steps down, and closes their links 50 ms later. It does the same when etcd returns with another history's commits, which had the same flaw. A claim hears the witnesses' notes.
- **What it leaves.** If the note reaches none of the witnesses that the standby hears, that leads until a node with the note joins it.
- **Test.** The case `B617_a_standby_serves_on_after_the_leader_was_shown_later_commits.py`.
