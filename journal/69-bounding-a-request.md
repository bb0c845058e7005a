# Bounding the work and the memory of a request

## The problem

At 13c9553 nothing bounded a command. An outside check hung a worker for good with `SSCAN … MATCH *aaa…b` against a member of 1 MB,
and caused rollbacks with a `SUNION` of 5M members, which `RETRY` then repeated. A transaction of 3 KB of `SETRANGE` took 4 GB under
`--max-memory 64MiB`, since memory was weighed once a turn of the event loop, and could then kill the worker at every replay.

In Redis a slow command holds up one server. Here every commit waits for every worker, so it holds up the cluster.

## How to stop a command

| Option | Verdict |
| --- | --- |
| Read a clock as it runs | Only argued. The store would no longer be deterministic, and the same command would pass or fail with the machine's load |
| Foresee each command's cost, and refuse before it starts | Not enough: a transaction's later commands depend on its earlier ones, and a pattern's cost on the text. Kept as a shortcut |
| Run long commands in slices | Only argued. Other requests would see half a transaction unless keys were locked, and every command would become a state machine |
| Count work as it goes, and undo at the bound | Chosen. Every effect already has an inverse, so a savepoint is three integers |

A unit is meant to be a nanosecond, and the bound is 300 million. A byte that is added to the data, the log, the undo or the reply
also costs one, which is about what fresh memory costs, so one count bounds both. The bound is set by what must still work:
`SADD` or `RPUSH` with the most arguments that the gateway takes is 240 million.

`cargo run --release -p tidemark-store --example long_commands` prints 80 cases. These times are the thread's own, on 32 cores
with a load average of 36, so they show the scale and no more. Between runs a row often moved by a factor of two.

| Command | Millions of units | ms | |
| --- | --- | --- | --- |
| `SMEMBERS`, `LRANGE` of 1M | 51, 48 | 32, 25 | |
| `SET` of 64 MiB | 150 | 29 | |
| `SADD` of 1M | 239 | 271 | |
| `SREM` of 1M from 5M | 239 | 475 | the longest that is allowed |
| `DEL` of three keys of 5M elements; `LTRIM` of 5M to 100 | 0 | 0 | |
| `SUNION`, `ZUNIONSTORE` of 5M | 0 | 0 | refused beforehand |
| The pattern above | 299 | 79 | refused |
| 50 `SETRANGE`s of 64 MB | 536 | 257 | refused; the units include the undoing |
| `DEL` of 1M keys with deadlines | 600 | 566 | refused and undone, the longest of all |

So a watchdog of half a second must not count time inside a request.

My first prices were wrong in places, which is why the example stays. A million `ZRANDMEMBER` picks from 5M members were charged 289 and took 895 ms,
since each descends the tree. A `DEL` of keys with deadlines was charged 244 and took 740. `SUNIONSTORE` of 1M ran to the bound and
was undone, 527 ms in all, until I foresaw the bytes of each effect too; it is now refused in under 100. A surcharge on every write in a transaction,
to pay for its likely undoing, would have refused the 1,048,576 `RPUSH`es that the documents allow, so only a change of key pays it.

Some costs were cheaper to remove than to count. Unions use a hash table instead of a tree of names. `LTRIM` and `ZREMRANGEBY…` rewrite
what stays if that is less than what goes. `LINSERT` and `LREM` overwrite instead of popping and pushing. A long member keeps its
hash, because moving it rehashed it at a short neighbour's expense. The glob matcher stays quadratic, and pays by the step: with `?` and
classes no simple matcher is linear.

The store's part of the main job went from 2,095 instructions a command to 2,162 (callgrind, the example `tidewater` with 240,000 players and 400 rounds of `mix`).
I did not measure the worker's part, or the main job's rate.

## What the client is told

Whether a request fits depends on the data, so a refusal says nothing of another attempt that is still on its way.

- **Too much work is the command's own error**, with a number and a receipt. As a top-level error it would leave a `RETRY` in doubt for ever.
- **Too much memory is `OOM`**, not executed, since clients know that code, and it halts a pipeline. Only a `RETRY` gets it as its own error.
  As in Redis the write that crosses the limit is taken, if it ends within 2 MiB; otherwise a full worker would never quite look full.
- **Too long a reply now undoes the command.** Before, an `LPOP` past the limit lost its elements.
- **A pipelined run shares one bound**, since it runs whole. Refusing its later commands would fail a cheap one for its neighbour's sake,
  and running a part would change the client's rules for receipts. So it is undone and the gateway sends its commands singly. If its link broke meanwhile,
  an earlier attempt may yet run, and each command gets an error with a receipt instead.

## Many long commands

A bound on one request is no bound on a turn. Answering `Busy` to everything after a long one would starve cheap commands behind a
crowd of dear ones. So after 80 ms of long requests the rest run with a bound of 0.2 ms, and are undone and `Busy` only if they pass it.
With 40 connections sending that pattern for 4 s there was no rollback, and another client's `INCR` on the same shard waited 0.18 s at most.
With 20 copying a set of 1M it waited 0.85 s. The senders themselves got many `TRYAGAIN`s and `INDOUBT`s.

## Memory

The transaction of `SETRANGE`s now gets `OOM` and leaves the worker at 21 MiB. I first checked only the size of the data, and a transaction that
wrote and deleted 30 MB sixty times still reached 303 MiB, all of it undo. Counting all that a request writes brought that to 50 MiB.

Replay had two faults of its own. The loader kept up to 1,024 displaced values until the end of a block, for a thread that never came. And 20 bytes of
log can stand for 64 MB of zeros, so a log that was far too short to compact could take minutes to load (by reading; I did not reproduce it). Padding now counts as effects, and enough of those
compact a log of any length. After 300 such writes a restart took 0.06 s.

## What is left

[Entry 94](94-a-second-hunt.md) tried each of these, and bounded the third.

- A rollback undoes in one go, and takes about as long as the writes did: up to `--max-loss-ms`, and one request more.
- A table's segment rehashes up to 790 names when it splits, unpaid. That matters only with gigabytes of names.
- Each connection may hold one request of 64 MiB in a worker's buffers, whatever `--max-memory` says.
- A gateway renders a reply in one go. Its commands and replies are bounded, its parser is linear, and nobody is rolled back for its sake, but 2.5M scores
  hold up its thread's other connections while they are printed.
