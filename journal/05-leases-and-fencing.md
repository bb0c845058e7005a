# Leases ride on the coordinator's writes, and the supervisor cuts them short

**Problem.** A session may be told of a rollback only when no worker can still answer it in the old world-line. The
starting design waits for each worker to roll back or lapse. After `kill -9` that is a whole lease, 600 ms, against a
target of 100 ms. And a deposed coordinator must not go on granting leases.

**Options for a dead worker** (argued).

1. *A short lease.* Then any 100 ms hiccup costs players their last actions.
2. *Trust the closed socket.* A firewall can close a socket too, while the worker lives on.
3. *Trust a lock file.* A disk restored from an image names a process that may be alive on another machine.
4. *Trust the supervisor.* It saw the process exit, and passes that incarnation to the next one, which tells the coordinator.

**Choice.** The fourth. A lost machine still takes a lease to notice, and by then the lease has lapsed anyway.

**A deposed coordinator.** A lease runs from when the worker asked, and is granted only after a swap that began after the
request arrived. So every lease of an old leader was asked for before the new leader's first swap, and the new one waits
one lease from then, and only if it has a rollback to fence. No etcd lease is involved. The same round trip confirms a
gateway's view for `INFO` and `WAIT`.

One hole showed while writing this down. A leader may replace a worker, roll back, and die before the old process has
lapsed. Its successor has never heard of that process. So the store records how far fencing had got, and a new leader that
finds it unfinished waits a full lease for a holder that it cannot name.

**Cost.** With etcd the leader writes at least ten times a second, even when idle. If the store stalls for longer than a
lease, workers stop answering; they would have reached the one-second bound soon after.

**Patience, added later.** With the machine badly overloaded, a benchmark saw a rollback that no fault had caused. We took it
for a worker starved past its lease. If a silent worker's siblings are talking, its machine is up, and a dead process would have been
replaced by now. So the coordinator waits three leases for it. The price is that a worker which really is paused holds up commits
for 2 s and not 0.7.
