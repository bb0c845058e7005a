# The I/O boundary as a crate boundary, and the field's words

## The problem

At 13c9553 one crate, `server`, held eight subsystems, and only convention kept sockets and clocks out of its state machines. The client
depended on the store for its command table, and on the disk engine for two message types. One enum, by then of 45 variants, served every
pair of roles, so each receiver ended in a catch-all arm, and nothing said who might send what. An outside engineer found our private
words the largest obstacle of all.

## What we did

- **Crates** (c6cbd81). `worker`, `coordinator`, `gateway` and `client-core` cannot name `runtime`. That alone does not keep out
  `std::fs` or `Instant`, so each also has a Clippy list of forbidden types. It found nothing but one test, so the convention had held.
- **Words** (fb93038), by a script that knew identifiers from prose and reported collisions. Seven files had one, and each was read by hand. Names on disk
  did not change, so the shared log's directory is still `spool`. The Python and TypeScript option `patience` stays, because applications use it and
  `timeout` already means something else there.
- **Messages** (6d896ef): eight enums, each with its own frame kind. A receiver decodes only the kinds that it expects on that link.

## Where the command table lives

Two aims pull apart. The client must not depend on the store, and adding a command should touch one file. But a client needs each command's
arity and key positions to route it.

| Option | Why not |
| --- | --- |
| Rows in `command`, and handlers in `store` | Two files for each command, matched by name |
| Handlers in `command`, generic over a trait for the data | The trait would be the store's whole interface, with one implementation |
| The client asks the cluster for the table | It could check nothing before it connects, and the look-up could not be built at compile time |
| **Rows and handlers together in `store`, and a generated table in `command`** | Chosen. A generated file is committed, and a test fails if it is stale |

The store finds a handler by the row's number, in an array that is matched to the generated table at compile time.

## Wrong guesses

- We put the watchdog in `runtime`, with the other code that reads `/proc`. It turned out to count the store's work, which would have brought the
  store back into every client. It is the node's.
- We expected the tail's shared memory to go with the drivers. The queue's tests need the real thing, so it went to `log`, where a trait and its
  real implementation already sit side by side.
- The issue hoped that the tree would shrink. Moving code does not do that: the split added imports and manifests, and the components in the worker and
  the leader pass as arguments what they used to reach through `self`.
