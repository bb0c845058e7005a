# 655. What a disk of 0.2.0 proves

**Problem.** Its record does not say which commits were announced, so snapshots could overwrite it ([A151](bug-A151-upgrade-overwrites-the-newest-disk.md)). But no ordinary upgrade may come to need an operator, even if 0.2.0 was killed.

| Option | Verdict |
| --- | --- |
| Take the record's cut for announced | Argued. A killed leader leaves its last commit on a few disks. If those nodes start last, they stop the cluster |
| Take only the era of its last commit | Argued. It is safe, but misses copies of a running cluster whose leader then stayed |
| Take the cut before the last delta | Argued. The base is written again every few commits, and then there is none |
| **Take the cut if the record is two or more changes ahead of the one that was upgraded, and else only the era** | Chosen |

0.2.0 began a change only once the witnesses had accepted the one before. So whatever a death leaves on a disk is at most one change past any record that the witnesses vouch for.
An era begins with a claim, or last in a change, so one that has a commit began in an earlier change. The upgraded record keeps its count, since a disk may join at any later time.

**What is left.** A disk that is exactly one change ahead, in the same era, looks the same whether or not that change was announced, and is overwritten.
Records of format 5 and earlier are still judged only by the older rules. Their rewinds left no time, so nothing says what an operator gave up.
If the node joins within a moment of the copies' start, an older rule may refuse first, as it did in 5 runs of 6 on copies of a stopped cluster. Nothing is overwritten, but `accept lost-commits` is not offered: `status` says to empty the disk of one side.
