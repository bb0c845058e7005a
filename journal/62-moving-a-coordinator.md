# Moving a coordinator, and refusing an old store

The file that this entry ends with has been replaced by [witnesses](66-witnesses.md).

**The problem.** The guide said to change the config and restart each node in turn. Nobody had tried it. We did, with
`tidemark node` in a network namespace for each machine, a real etcd, and 16 token sessions that checked every answer.

| What was done | Moves | Rollbacks |
| --- | --- | --- |
| One coordinator; the new node restarts first, the old one last | 5 | 1, and `status` found no leader in 3 of them |
| One coordinator; the old node first, the new one last | 5 | 0 |
| All three at once | 1 | 1, and a wait of 11 s |
| No etcd, as the guide said | 1 | The new coordinator refuses its empty store until the old one is brought over |
| No etcd; stop every node at once, and move the store | 6 | 1, of an idle cluster |

No answer was wrong. A worker knows only the coordinators that its config named when it started. So for as long as two configs
are in use, only a coordinator that is in both may lead, and one order ensures that.

**The choice.** The guide now gives that order. Having standbys tell workers who leads would allow any order. That was only argued:
it changes the protocol, for something that is seldom done.

**What it led to.** Copying the store leaves an old one behind. We started the whole cluster from it, and it said `ready`, without a key
that had been committed since. Workers refused an old store only while they remembered a newer one, so not after they had all
restarted. The guarantees assumed that nobody does this, but a slip should not lose data in silence. The options were only argued:

1. *The committed position in each block of the log.* Exact to a version, but it changes the format, and an idle shard writes nothing.
2. *The store's revision in a file on each node.* A coordinator that is refused has already claimed the store, so each try moves the revision on, and
   in the end the old store would pass.
3. *The highest committed version in such a file.* Only a real commit moves that. Chosen.

The file is written once a second and at a clean stop, and is never synced. So it catches a store from yesterday, but not one from the last second
before a crash, or from the half minute that a power cut can take from the page cache. `an_old_store_is_refused_though…` tries twenty times.
