# Importing from Redis, and what tools and administrators expect

None of this is on the main job's path, so the options were compared on paper.

## Import

| Option | Against it |
| --- | --- |
| Act as a replica, and parse the RDB stream | It follows a live source exactly. But it needs a parser for every RDB version and encoding, and hosted services refuse `PSYNC` |
| `DUMP` and `RESTORE` | The same parser |
| **Ordinary commands, at both ends** | Chosen. A source that is being written never quite matches, so the last pass needs its clients stopped |

Both ends speak one protocol, so one reader turns a key into the commands that would make it, in a canonical order. Copying and verifying are then the same
pass: write whatever differs. Writing to the durable port means that a verified key is committed, with no further step.

The awkward case was a stream entry that is pending in a group but has been deleted. `XCLAIM` will not make such an entry, so the import adds a placeholder, claims it
and deletes it.

## `INFO`

`redis-cli --stat` wants keys and memory, which a gateway does not know. Asking every shard would be exact. But ioredis sends `INFO` on every connection, it would
cost 8,192 requests in a large cluster, and one loading shard would keep clients from connecting. The leader already hears each shard's figures, so the gateway asks it, only
when a command wants them and at most ten times a second.

## `SLOWLOG`

Timing commands at the gateway would mean keeping every command's arguments until its reply, and would mostly show waits for commits. Timing them at the worker
would put a clock in a state machine, and two readings of it on every request. The store already counts work, so the cost is one comparison. The price is that a
duration is an estimate.

## Users

Rights are checked at the gateway, so the default user pays one test of a pointer. The review of our own first draft found two ways round the check. Pipelined commands join a run without
passing through the usual dispatch, and a script can name any key. The first is now checked too. For the second we could have sent the user's rules to the shard with each script. Instead
a user who may run scripts must already have every key, which is what the job queues that need scripts ask for anyway. We did send the rules in the end: see [155](155-lua.md).
