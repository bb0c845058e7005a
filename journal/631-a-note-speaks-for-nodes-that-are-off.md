# 631. A note speaks for the nodes that are off

**Problem.** A [note of a dispute](630-a-dispute-is-noted-on-every-node.md) named only the nodes that were against the store. Those on its side were forgotten if they were off and the store changed:
from the one in memory to etcd ([B144](bug-B144-refusal-that-began-without-etcd-ends.md)), or to an empty one ([B145](bug-B145-empty-etcd-ends-refusal-for-stores-side.md)).

**Options.** Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| A flag that no real store chose the sides | It mends only B144 |
| Count the store's commit against an empty store | Deleting the store is how an operator gives up what only the store showed |
| Keep such a node's commit until it has the disk that the record names | Several refusals say to delete the store and empty the disk that came with it, which would no longer work |
| **List what each node showed, and count it until that node reports** | Chosen |

**The mechanism.** The note's list `shown` has each node's last announced commit, and is carried over when the note is written again. It holds for the note's terms, whatever the store has.
An entry objects if its node has not reported to this standby, both the store's record and the newest lack the commit, and no operator has given it up.

- It only adds an objection, and only one that the node would raise if it ran. Every later record of a history has its announced commits, so no kill, pause or cut can cause one.
- It ends when the node reports, when a record with the commit is back, with `accept lost-commits`, or with a rewind, which has a new term.
- While one objects, the note is not written again. That would move the node to the side against the store, where an emptied disk does not end the dispute, and the outcome would depend on which node reported first.
- The store in memory ignores the list. The store's own commit already objects there, and `status` says to start etcd.

**Checks.** After the triggers of both bugs, each of `accept lost-commits`, putting the disks and the store back, and `rewind --from` kept the chosen history, on real processes.

**Cost.** One more commit for each node in the note. To keep a node's history while a node of the other side is gone, an operator must also run `accept lost-commits`.

**Left as it was.** If every node on the store's side reports an empty or old disk, and the store lacks their commits too, the refusal ends unasked.
`accept lost-commits` gives up the nodes that `status` names at that time, and those change when the store does.
