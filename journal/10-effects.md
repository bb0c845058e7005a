# 10. One kind of change: physical effects

**Problem.** A shard must log its changes, undo the newest in memory, replay them without a clock, and snapshot itself
without stopping. Written separately for 131 commands, those four would disagree somewhere.

**Options**, all only argued.

- *Log the commands.* `SPOP`, `EXPIRE` and expiry itself need rewriting, each command needs an inverse, and replay needs
  a snapshot of one instant.
- *Log whole values.* A `ZINCRBY` would log a leaderboard.
- *Log assignments to cells*: "this field is 7", "this index is empty". Chosen.

A command can change data only by emitting an effect. `Keyspace::apply` performs it for a command, a replay, a snapshot
load and an undo alike, and reports the old value, which is the inverse. A new command gets all four for nothing.

A list is a map from absolute index to element. The first plan also logged its bounds, but the map's ends are the
bounds, and a damaged bound could have asked for any amount of memory.

**Measured.** Bytes of redo for each command, from `cargo run --release -p tidemark-store --example tidewater`:

| `INCRBY` | `HINCRBY` | `ZINCRBY` | `ZADD`/`ZPOPMIN` | `SET` of 160 bytes | with `EX` |
| --- | --- | --- | --- | --- | --- |
| 20 | 18 | 11 | 19 | 179 | 185 |

An effect leaves out its key if the previous one had the same. That flatters `ZINCRBY` here, where a shard sees nothing
else in between; with its key it is about 20.

**What it costs.** A command looks its key up twice, once to decide and once to apply, the second time in cache. `RENAME`
logs its whole value, and `LINSERT` and `LREM` the shorter side of the list.

**How we know.** Property tests run random sequences of every command through undo, replay and snapshots, in a build whose
segments and tree nodes are tiny. `tests/redis.rs` compares up to 180,000 replies with Redis 7.0.15. Its one surprise:
Redis's `DBSIZE` counts a key that was set with a deadline already past, and ours does not. The unit tests pass under
AddressSanitizer; they have not been run under Miri.
