# Moving a coordinator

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

**What is left.** Copying the store leaves an old one behind. We started the whole cluster from it, and it came up without a key
that had been committed since. Workers refuse an old store only while they remember a newer one, so not after they have all
restarted. The [guarantees](../docs/guarantees.md) assume that this is not done, and the guide now warns of it.
