# 11. Snapshots that capture no moment

**Problem.** The log must be cut short by snapshots, but a worker cannot stop for even a millisecond, and one key can hold
1.6M members.

**Options.** `fork` copies page tables while the worker waits, and then faults on every first write. Copy-on-write inside
the structures taxes every command. Both were only argued. We walk the live store between commands, and let the redo
repair what the walk saw too early or too late. `snapshot.rs` has the proof, in two cases.

Writing that proof changed the design in two places.

- *Removing the last cell must not delete the key.* Replayed over a newer snapshot, a collection can look empty when it
  never was, and would lose its deadline. A command that really empties one logs a delete of its own.
- *The walk must create a collection explicitly.* It can miss every cell of one whose members all change under it.

A hash is walked by a cursor in hash order that survives resizes. A sorted set is walked by value, so that loading it is a
run of appends. (Writers could outrun that walk; see [71](71-snapshots-that-end.md).)

**Do the tests see mistakes?** Four were planted. Leaving out the explicit create, skipping a member after the cursor's own
was removed, and restoring a key without its alarm each failed a property test within seconds. A table cursor that jumped
too far made the suite hang.

**Measured** with `cargo run --release -p tidemark-store --example tidewater` on a 32-core Xeon VM, for 750,000
players and 2.2M board members on one thread. Two runs, **both with the machine heavily loaded by other work**:

| Snapshot | A 16 KiB step, median | Load | Replay, for each command of the mix |
| --- | --- | --- | --- |
| 223 MB in 0.45 s, 0.49 s | 24 µs, 26 µs | 2.0 s, 4.6 s | 494 ns, 526 ns |

**What it costs.** A snapshot is useless without the redo written during it, and must be abandoned if a rollback undoes
anything meanwhile. A string is written whole, so a very large one overruns a step's budget.
