# E1b. Keepers left while blocks were still coming

**How it showed.** Two values of 60 MB were answered, `up` got SIGTERM, and they were gone after the next start. So were the last writes
of workers that were killed just before a stop.

**Cause.** A stopping worker with nothing of its own to commit stayed for 150 ms, whatever other owners still had to send to its copies.

**Fix.** It stays until the leader says that no shard in service needs it (see [E1a](bug-E1a-owners-miss-a-stop.md)). The leader renews
its 4 s of patience while versions are being persisted, or an adopted shard's copies are reading their files, and no shard has stalled.
A stopping leader waits on the same terms, where it had a fixed 3 s, and its supervisor spares it while its event loop turns.

**Tests.** The simulator's `the_keepers_of_copies_stay_until_the_owner_has_committed`, which must fail with the wait switched off, and
`workers_that_die_as_the_cluster_stops_lose_nothing_however_long_their_copies_read`.

**Cost.** A node's stop takes as long as the backlog that depends on it. If a disk has failed, it takes 4 s or more longer than it did.

**An independent attempt to break it.** Random stops in the simulator were combined with a stalled or slow disk, a stalled store, a killed coordinator, a full
disk, a lost node, rolling restarts, and a repair of the only copy: 48 to 350 seeds of each. Keepers stayed for as long as they were needed, but witnesses did
not: see [E12](bug-E12-witnesses-that-were-let-go.md).
