# Scripts are keys of a hidden database on every shard

**The problem.** A client loads a script through one gateway and calls it by its hash through another, perhaps after a worker has restarted. Its connection never broke, so it has
no reason to load the script again. Inside a transaction it cannot recover from `NOSCRIPT` either.

**Options.** Argued, not measured.

| Option | Trouble |
| --- | --- |
| Gateways keep sources, and send `EVAL` for `EVALSHA` | Tens of kilobytes with each call of a job queue, and gateways must fetch from somewhere anyway |
| Workers keep them in memory, as Redis does | Gone at each restart or move of a shard, which clients do not see |
| A new kind of effect, and a table beside the keys | Needs its own code in the undo, snapshots and exports |
| Keys in a seventeenth database, which no command can name | Chosen |

Numbered databases already took part in everything, so this needed no code in the log, the undo or snapshots. `SCRIPT LOAD` writes to every shard. `EVAL` leaves its
script on its own shard, with a deadline that use renews, and only while there are fewer than 4,096: some applications make a new script for each call. A restore gives every shard the scripts of the backup's first.

Compiled code is a cache in each shard's own Lua state, which is made for its first script. One state for each thread would be smaller. But compiling is charged as work, and a seed of the simulator must not depend on the seeds
that its thread ran before.

`FUNCTION` and `FCALL` were not asked for. Redis's suite calls `FUNCTION FLUSH` before every file and runs most tests of scripts twice, once as functions, and with the hidden database they took 170 lines.

[216](216-scripts-and-streams.md) changes where `EVAL` leaves its script, how functions are kept, and how many Lua states there are.
