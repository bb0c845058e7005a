# A store that is lost: repairing it, not founding over it, and rewinding

Three faults from an outside check of 13c9553. The options were argued, and the choices tested on real processes.

**A store that goes while it is in use.** The embedded store's file was deleted, commits went on into the unlinked inode, and the next start was refused. Each call now compares the
path's inode, length and time with what the last commit left, and writes a new file from memory if they differ. That misses a `cp` over the file that falls inside a commit, and a busy
coordinator commits about forty times a second. Reading the file back would mean opening a database that may be garbage, which makes redb panic. Rewriting it on a timer would stall commits. So inotify
reports anyone else who closes it after writing. We had not expected that to slow a process's death: a killed coordinator now kept its lock for a moment after the supervisor's was free, and three tests that
restart at once failed. Opening waits up to a second for the lock.

etcd cannot be watched that way, but a swap that finds it empty or older fails. The leader steps down as for any conflict, and takes a copy of what it wrote. As a standby it finds the store behind that copy, and claims it with
the copy. The [witnesses](66-witnesses.md) check the copy as they would a store, so a leader that was deposed long ago repairs nothing.

**Founding over a cluster.** "Every founder has joined with no shards" was true of a founder that had been drained. A disk that has a label, a mark or 13c9553's note now counts as used. Reading
that code showed a second way: a standby keeps the joins from before the founding, which say "blank" for ever. So one that has seen a record never founds, and the founders are asked again as witnesses.

A founder may also have lost its disk together with etcd. Only the other nodes know then. Waiting for every node in the config would be certain, but a config may list machines that do not exist yet, and the guide promises
that the founders are enough. They get ten seconds. If every founder's disk and the store are lost, and the other nodes stay away for longer than that, an empty cluster is still founded. It refuses their disks, untouched.

**Going back.** The guide's last resort, deleting the nodes' notes, did not start: the logs had seen later tenures, and refused the old store's owners. It would also have used world-lines twice. `tidemark rewind` must step
past numbers that only the lost store knew.

1. *Ask every node.* Exact, but it needs a protocol for a cluster that will not start, and every machine that ever ran.
2. *A flag in the store, for the next coordinator to act on.* A copy of the flagged store would pass unchecked for ever.
3. *Take the numbers from the clock.* A wrong clock would reuse them.
4. *Leap.* The mark goes to the next multiple of 2^42, and the world-line and tenures rise by a million. Chosen. A second rewind of the same copy would reuse the first one's numbers, but its mark is then no higher, so the witnesses refuse it
   and the command is run again. Where it can read a node's mark, it leaps far enough the first time.

A token that has seen its write committed says so by itself, so no recovery cut could correct it. The key that signs tokens is changed instead.
The command cannot bring back a log that has been cut. It replays every log that it can reach before it asks, and refuses if one falls short.
