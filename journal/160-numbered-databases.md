# Numbered databases are keyspaces inside shards

**The problem.** Job queues, locks and rate limiters written for one Redis server use keys of many slots in one script or transaction, and got `CROSSSLOT`. The contract
gives them databases 1 to 15, each whole on one shard. Clusters and backups from 13c9553 must gain them, and idle ones must cost the main job nothing.

**Options.** These were argued from the code, and only the last was built.

| Option | For | Against |
| --- | --- | --- |
| Fifteen more shards | Each can be placed and balanced alone | Every shard follows the highest version, so each adds a report to every commit, and has files, copies and probes, used or not. The coordinator's record, every recovery cut and every tail would have to grow in an upgrade |
| Shards made at first use | Nothing while unused | The number of shards is fixed in the cut, the finder, dependencies' runs and clients' lanes. A first `SET` would wait for the coordinator and a load |
| A prefix on each key's name | No change to the log | Any byte string is a key of database 0, so no prefix is free. `DBSIZE`, `SCAN` and `FLUSHDB` would walk the other databases' keys |
| A second keyspace inside an existing shard | Nothing outside the store changes, and there is nothing to upgrade | A busy database cannot be moved apart from the slots of database 0 that share its shard |

The cost of the last is small in practice: the balancer moves a worker's other shards away, and one shard has only a small part of database 0.

**How it is logged.** Selecting a database is an effect, whose inverse selects the previous one. So redo, undo, snapshots, loads and restores needed no second path: the one function
that applies effects swaps the selected table with another. The outputs of writers can be joined in any order, and to keep that true each command that changes a numbered database ends by
selecting database 0 again. That is 6 bytes of log for each such command. A read leaves none, since the two are cut off again if nothing lies between them.

**How it travels.** The first plan was a field in the request's header. But a request may hold commands from before and after a `SELECT`, a token's fingerprint covers only its commands,
and a chain's steps are stored as commands. A two-byte prefix on the command serves all three. It begins with a byte that no command can, so the worker's path for a lone command
of database 0 does not look for it. That path gained one comparison, of a byte that it already holds. A token keeps its database in four spare bits of its first byte.

**Checks.** A third of the store's random games of undo, replay, fuzzy snapshots and export now spread their commands over three databases. On real processes, a numbered database is rolled
back because of another node's death, restarted, and restored into a cluster with a different number of shards.
