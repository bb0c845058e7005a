# 246. A stop without etcd

**Problem.** A stopping worker waited 4 s for a leader. With etcd down there is none for ten, so a stop of the whole cluster lost its last answered writes ([E54](bug-E54-stop-while-etcd-is-down.md)).

| Option | Verdict |
| --- | --- |
| Keep the last reports in a file | Built once and undone: a snapshot has the file too, and would call lost work committed |
| The same, with a rollback that keeps what the file reports | Argued. Other shards' versions need this one closed past its report, and the cluster that went on may have used those numbers |
| Wait for etcd, however long | Argued. A machine that is shutting down would hang |
| **Wait until a coordinator does without etcd** | Chosen. The stop is then an ordinary one, and nothing new is stored |

**The rule.** A coordinator that gets last reports, and whose store fails or is silent, asks the workers to stay. It does so until the ten seconds are over, and for up to thirty if most coordinators know no leader either.
So a node that is merely cut off waits at most eleven seconds more than it did.

**One copy.** Such a cluster never did without etcd, because either of two witnesses may have a change alone ([A26](bug-A26-old-disk-while-etcd-is-down.md)). With three, a majority has it, as with two copies.
So it now does, but only once a stop has asked for it, only from a record with three witnesses, and that leader never makes them fewer.

**Measured** on three real nodes, with etcd paused under a stream of `INCR`s and then every node stopped. With one copy and with two, the stop took 9.0 s, every answered write was there, and there was no rollback. One run each.

**Tests that changed.** Two of E54's three expected failures now pass. Four stories in `stops.rs` are about workers that give up, which they no longer would.
Their coordinators are now told never to do without the store, as under `up`, so that they reach the same checks.
