# 971. The archive goes on the record

**Problem.** A reader argued two ways in which an old cluster and its promoted standby could both be open. Both were then staged.

1. The leader claimed its URL and added cuts at once, but nodes noted the claim only at their next poll. After a crash in between, a leader on a bare mount point began a second archive, and never saw the mark.
2. A switchover closed the cluster and made its mark. The cluster was restarted on a new URL before its leader had seen that. `--undo` fenced the new index, found no mark, and reopened.

Both have one cause: which archive a cluster writes to was no part of its state.

| Option | Why not, or why |
| --- | --- |
| Append only once most nodes have their notes | It mends only the first. It is a second quorum beside the witnesses', and delays a new archive by a second |
| Put a hash of the URL in the switchover's id | It mends only the second, and takes bits that keep an undo and a switchover apart |
| Record the URL, and then claim it | A crash between the two leaves a new URL that is taken for an archive that is away |
| **Claim the URL, record it, and then append** | A claim that is forgotten has no cut, so nothing can be promoted from it |

The view now lists hashes of the URLs that the cluster has claimed, and the leader appends only to the last. That does not change while a switchover has the cluster closed.
`switchover` and `--undo` compare their config's URL with it after they have closed the cluster. The first lacked any such check, so it could have marked an idle cluster's former archive.
The store gets one more named entry, which earlier releases pass over, so its format stays 7. The nodes' notes, their messages and their quorum are deleted. No release had them.

**Cost.** A restart on a new URL was the only way out if the archive was lost for good in mid-switchover. That now takes `--undo --archive-is-lost`, which still refuses if it can read a mark.

**The protocol** is now 16. The notes had changed a poll without raising it, so a leader would have misread an older archiver's.

**Tests.** `a_crash_just_after_the_first_cut_does_not_make_the_cluster_forget_its_archive` and `a_restart_on_a_new_url_does_not_hide_the_mark_from_an_undo` fail on the build before.
The writer's model now records the claim late, and asserts that nothing is appended sooner. One line that deleted a node's notes has left `a_leader_that_starts_on_a_bare_mount_point_begins_no_second_archive`.

**A third way** was staged by someone who did not write it. The cluster got a new URL while its standby still followed the former one, whose cut numbers were higher. `switchover` took that follower for its own, made the mark, and waited for ever.
A `promote` then opened the standby from the former URL, without confirmed writes. `switchover` now refuses such a standby before it closes anything, and `promote URL` counts a follower of another URL as none, and loads the last cut itself.

**A fourth** came from the same reader. The archive's directory went back to a snapshot, so the follower was ahead of the index, whose numbers were used again. `switchover` saw no lag and waited for ever,
or the mark got the follower's next number, and that opened on its old cut. A cut is now known by its number and its time. A follower that is at no cut of the index counts as none, and one that meets a mark checks that
the cut before is its own. It also loads the newest cut whole once the index has a later one under a number that it has passed.

**Left.** A rewind to before the claim forgets it, as it does a closing. A directory that is reached by another link counts as a new URL.
After a plain `promote`, an old cluster that is started on a new URL or none never sees the mark.
