# 341. Evidence of later commits is never destroyed

**Problem.** When more disks went back than the witnesses allow for, another disk or etcd often still showed the later commits. We ignored that, and overwrote it (A83 to A86).
The few refusals were kept in memory, so a restarted coordinator tried until it won.

**What counts as evidence.**

| Option | Verdict |
| --- | --- |
| Any record that the leader's history lacks, or its parent | The independent check's model stops a cluster after one or two kills. A dying leader leaves such records |
| Logs, epochs or stamps | Argued. All are written before the announcement |
| Ask each joining worker for its whole record | Argued. That is 135 kB from each of a thousand workers at every change of leader, and a round trip before each lease |
| **Each record names the last commit known to be announced, and a join carries that** | Chosen |

The commit is named as tokens name theirs, by era and progress. So a claim that came to nothing is no evidence. A record can name only the commit before its own, so an idle leader makes one more change after half a second.

**Where the refusal lives.** A leader could write it to the witnesses. But leading raises the old history's term and overwrites records, so a standby writes it, to the store alone.
The coordinator keeps running, so that `status` can show both sides. A note of a store that is merely old does no harm, since the right record satisfies it.

**How it ends.** A record that has the commit is claimed, or an operator runs `accept lost-commits` or `rewind --from`. What was given up is remembered by era, so the other disks of that history do not ask again.
It also ends if the node restarts on the very disk that the store names for it. Only an operator can have put that back, and A86's newest disks could otherwise not serve again. An empty disk does not end it.

**Wrong guess.** We meant to refuse a claim whenever no witness had the store's last commit (A85). But the store may rightly be a commit ahead after a blackout. The logs settle it, since they are synced first:
while no disk has heard of a commit and its shard does not load, no shard enters service.

**Check.** The simulator fails any seed in which a coordinator finds two histories. Seeds 0 to 2,499 were clean in each mode, half of them with only three witnesses.

**Costs.** The store's format is 7, which 0.2.0 cannot open. Each change is about 70 bytes longer, and a burst of commits is followed by one more change.

**What is left.** The old history serves until a node that knows better joins. A node that is no witness shows commits only up to its last turn, which comes once in as many seconds as there are such nodes.
A disk that 0.2.0 last wrote names no commit, and was judged only by the older rules until [655](655-evidence-on-the-disks-of-0-2-0.md). While etcd is down, the note is in memory, and only the node itself keeps the refusal up.
