# One cluster serves

**The problem.** Nine bugs (A644 to A652) let a promotion lose confirmed writes or leave two clusters serving. Only a mark that the old leader happened to read stopped it.

**What a fence could be.**

| Option | Why not, or why |
| --- | --- |
| A lease in the store, which the old cluster must renew in order to confirm | The only one with no window at all. But an outage of S3 would stop the game, and the archive is promised never to do that |
| Standbys register in the archive, and only a cluster that has one waits at a start | It would spare clusters that only keep history. But a follower needs no right to write, so the lack of a registration proves nothing |
| The leader withholds leases until it has read the index | It is lost with that leader. The next one finds witnesses that have run since, and takes the cluster for one that never stopped |
| **The claim writes the record closed** | Chosen. It is in the first view, outlasts any leader, and uses the closing that restores already have |

None but the last was built.

**The rule.** `promote` takes a source for dead after four seconds with no cut. So a cluster that may have stood still for three must read the index before it serves.

| The claim finds | Closed as | Opens |
| --- | --- | --- |
| No witness that has run since its last record | `STARTED` | Once the end is read, or on `accept no-archive` |
| No leader just before it, or a lull of three seconds. A leader that wakes from a pause that long does the same | `RESUMED` | The same, or after two seconds, or when the read fails |

The first draft made both wait for the operator. Then a slow failover during an outage of S3 would have needed one, and a running cluster must not.

Reading must never depend on writing. The first draft tried the store's conditions while it opened the index, which would have kept a cluster with a full or read-only archive closed. That test now comes before the first append, and looking for the mark has a thread of its own.

[`models/promotion.py`](../models/promotion.py) checks these rules with a switchover and its undo, and that each is needed. It found a hole in the first version: an undo that had read the index could reopen the cluster after a whole restart with a promotion in it. A start now gives such a closing another id.

**What is left.**

- A cluster that runs, and cannot read its archive, serves beside a promoted standby until it can. Only the lease would end that.
- A cluster that starts on another URL, or none, looks at the last one, which its nodes remember. If that cannot be read, it takes the change for the operator's word, since that is the manual's cure for a deleted archive. A node remembers its archive from its archiver's first answer, which comes before any upload. Without that memory it opens (A928).

**Cost.** A start reads the index first, and without it needs an operator. A promotion without `--yes` takes four seconds more.
