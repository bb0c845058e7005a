# A read that depends on another shard takes a new part

[A78](bug-A78-one-lost-machine-keeps-credit-without-debit.md) let a credit commit without its debit. Entry 220 had dropped this rule, because no scenario of the model needed it.

| Rule | Outcome |
| --- | --- |
| Take a part only for a shard that the version does not yet depend on | Fails in the independent model, with `AbAb QQN` |
| Take one only for a later version of that shard | Holds there, but needs a version for each shard that is depended on |
| The leader delays recording a stream while any shard is held | Holds there, with a second rule for shards that return to service |
| **Take one for every edge to another shard** | Chosen. No operation is ever placed in a part that a cut could have already |

## Finding the next such hole

- **The model has a new property:** the cut reaches no operation without its session's earlier ones. With it, `"B Ab" QQN` refutes the old rule. Before, a later write had to commit as well.
- **Its scripts are enumerated.** It takes every way to share three reads and writes of two shards among sessions, with two stopped mirrors and a new stream. It also takes every two operations, with a stopped mirror and each pair of eight other faults.
  Scripts in which no session changes shard are left out. The mirrors' models now take 6.3 minutes of processor time. Rollbacks and a third shard are still only listed, since they take millions of states each.
- **The simulator checks each cut for orphans** (`sim/orphans.rs`), from what workers ran and not from what clients saw. With the planted bug `drop a dependency`, seeds 0 and 1 fail by version 7.
  It sees a cut only once that reaches the worker that ran the operation, and only in builds with debug assertions.
- **A third of the workers in a storm end a stream at 300 bytes,** where the product does at 4 MiB.

**What did not work.** Random faults still do not stage A78 itself. With `--mirrors --plant 'a read takes no new part'`, 600 seeds were clean. It needs two stopped mirrors and a new stream within one version.
So the model and the three cases on real processes guard this rule, and the simulator does not.
