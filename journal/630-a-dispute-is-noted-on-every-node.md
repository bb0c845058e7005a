# 630. A dispute is noted on every node

**Problem.** The refusal over two histories was noted only in the store ([B133](bug-B133-refusal-over-two-histories-ends-without-etcd.md)). Once the node with the later commits was off, it ended whenever the store was down, empty or old.

**Options.** Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Coordinators tell each other, and the workers | It ends when every node restarts and an operator runs `accept no-etcd` |
| A flag on each disk that forbids doing without etcd | The manual says to start etcd "empty if need be", and that would end the refusal. So would losing the disk of an embedded store |
| Put the note in the witnesses' record | Writing a record takes a claim, which is what a dispute forbids |
| Keep the commit on each disk for good | A dispute also ends when a node gets its own disk back, and no record shows that. A node that was off would start it again |
| A note that holds up to some term | The next claim would have to outrank it. A rewind's terms leap, so the history that lacks the rewind would leap too |
| **A note that lists the terms in dispute** | Chosen |

**The mechanism.** A standby that finds a dispute has each node write the file `dispute`: the nodes' commits that the store lacks, the store's last commit, and the terms of all their records.
A node gives it with each report, so a claim hears of it from the witnesses that it needs anyway. It counts only if the newest record has one of those terms. Each claim draws a new term, so nothing need erase a note.

- A note holds only announced commits, which every later record of their history has. So no kill, pause, cut or power loss can make one object.
- What only a note shows is not copied to the store. A node that was off may report first, with an old record and a note that the next report voids.
- A real store that has one of the nodes' commits voids the note. The operator has put that history back.
- The store's own commit counts only while etcd is down. If it counted against a store that answers, the node whose history the operator keeps would dispute it.

**What failed.** The first build left an empty store to take the newest record, as before. On real processes, a coordinator that still remembered node 2's record wrote it to an emptied etcd.
The sides changed places, and `accept lost-commits` gave up nodes 0 and 1. An empty store now takes a record that has the noted store's last commit.

**Cost.** Each report tries to read one more file, and commits ask for no reports. A node keeps one small file after a dispute. Deleting the store no longer gives up a node's commits.

**Left as it was.** Deleting the store still gives up commits that only the store showed, since that is how an operator keeps the nodes' history.
A node that was off for the whole dispute, or whose disk is full, has no note. If both histories continue an old store, `accept lost-commits` keeps the one with the higher term, and `status` names the nodes that lose.
