# 760. A chain takes only simple steps

## The problem

A chain is [checked first](370-checking-a-chain-first.md), and its [holds](480-logged-holds.md) must keep that check true for any length of time. While a step could be any write, the check had to predict any write: its reply, work and memory, after any delay, draw or rival.
Each fix added a prediction: stopped clocks, a bound on what others add to a key that will be trimmed, the longest draw of an `SPOP`, a draw's effect on a later `EXPIRE`. A study of 17b4b48b counted 13 of the 15 late bugs of chains as needing a step such as `RENAME`, `SORT`, `SPOP` or a trim, and we agreed to drop those steps at the next such loss. A144, A146, A147, A154 and A155 followed.

## The options

| Option | Evidence |
| --- | --- |
| Go on predicting | Five more losses since the study. A154 and D194 came from the fix of A146 |
| The study's list of eleven commands | It refuses `INCR`, which our own tests and cases use throughout, and has no way to take an item out of a hash or a set |
| **That list, and whatever is as simple** | Chosen. No example, tutorial, workload or library test had another step. The simulator had `LSET`, as its step that always fails |

## Why each step is simple

A step is simple if its arguments bound its work, memory and reply, and whether it fails depends on neither the clock, a draw nor a key's size.

| Added | Why |
| --- | --- |
| `INCR`, `DECR`, `DECRBY`, `UNLINK`, `HMSET`, `MSET`, `LPUSH`, `SPUBLISH` | The study's operations, by other names or from the other end |
| `HDEL`, `SREM`, `ZREM` | One lookup for each argument. They fail only on a type, and answer with a count |
| `EXPIRE`, `PEXPIRE`, `PERSIST`, `SETEX`, `PSETEX`, and `SET` with `EX`, `PX` or `KEEPTTL` | They fail on no data. A time to live could overflow by a later clock, so it is bounded. A key that expires early fails no later step |

| Left out | Why |
| --- | --- |
| `EXPIREAT`, `EXAT`, `PXAT` | The clock decides whether they delete their key. `SET k word PXAT t; INCR k` passes once `t` is past, and fails by the slower clock of another machine |
| `ZINCRBY` by an infinity | It fails on the opposite one |
| `INCRBYFLOAT`, `APPEND`, `SETRANGE`, `SETBIT`, `PFADD` | They read or copy a value of any length |
| `SMOVE`, `NX`, `XX`, `GT`, `LT` | What they write depends on the data, and so may whether a later step fails. `ZADD GT` is probably harmless, and is the first to reconsider |
| `XACK`, `XDEL`, `GEOADD`, deadlines of fields | Perhaps simple. Nobody made the argument |

The proof that expiry is harmless is that an absent key has every type. It had one hole: `INCRBY k 4e18`, three times, passes on -4e18 and overflows from 0. So a chain's amounts on one counter must add up to less than 2^63.
The opposite hole was a key of the wrong type that had expired at the check, which took that deletion back. By a slower clock the step found it again. The check now deletes its steps' expired keys for good ([A197](bug-A197-expired-key-comes-back-for-a-chains-step.md)).

## Where the rule is

`command/src/chain/simple.rs` has the list, and the home's worker applies it, once, for every client. The first plan was `Rules`, which gateways and clients run as a chain is queued. But a token's `RETRY` of a chain from before the upgrade would then be told that none of it ran. The worker looks for its receipt first.

## Chains of earlier releases

One that has begun must be finished, whatever its steps, and its offer may have expired during the upgrade. Keeping stopped clocks for that would have kept most of the code.
Instead such a hold is *exclusive*: its shard runs no request and expires nothing until it ends. That is one counter. 0.3.0 logged its holds with what is needed to tell them: an access to every key, or the bit for a trim.
One that has run no step is refused by its check. A restore needed no change.

## What went, and the cost

Stopped clocks (`keyspace/alarms.rs`, and a test at each expiry), the bounds on later work and on draws, a hash table's longest name, the flush's wait for chains, and the seven sample keys of each argument's trial.

Programs with other steps must change, and a sale of a unique key by `RENAME` becomes a count in a hash. After an upgrade, a shard with an exclusive hold serves nothing while another shard of that chain is down.

## Tests

| Test | What it shows |
| --- | --- |
| The worker's `simple_steps.rs` | Every command of the catalogue is on the list or refuses its chain with nothing changed; each option; the counted work of the largest chain (E158) |
| The store's `steps_that_passed_their_check_succeed_whatever_others_and_the_clock_do` | Random simple chains, among random commands and a clock that jumps both ways |
| `old_formats.rs`, with `any-steps.tar.gz` | Seven chains of 0.3.0, from a log an hour later and from a backup, and a token's retry. The store has the exclusive hold alone |

**Deleted,** since their scenes are now refused: the cases of A128, A132, A134, A135, A137, A139, A141 to A144, A146, A147, A150, A154, A155, B136, B137, D189 and E169. E158's became the worker's test.
So were the worker's tests of trims, draws, `NX`, a key that may not be removed, a stopped clock and a debit's short deadline, two rows of its test of refusals, and the gateway's test of a reply far longer than its chain.

**Ported,** with the same limits:

| Test | Was | Is |
| --- | --- | --- |
| A100 (busy chains), D180, D184 | `INCRBYFLOAT`, `LMOVE` or `LPOP`, to need a key alone | A counter past 2^62 |
| A101, and the tests of memory and disk room in the worker and the gateway | `COPY`, `SETRANGE`, `APPEND` | A large `SET`, with sizes that fit in a chain. The halves on `COPY` and `APPEND` are gone |
| A114, A127, and the worker's tests of logged holds | Rivals take a `RENAME`'s key | Rivals change an `RPUSH`'s type |
| A153 | A put-back fails an `LPOP` | It fails an `INCR` |
| D194 | `SUNIONSTORE`, to take time | Large `SADD`s |
| E170 | Its variant had the merge in a chain | No variant |
| The gateway's chain that stands in part | A lost shard fails a `RENAME` | A restored shard fails an `RPUSH` |
| The simulator's step that always fails | `LSET` | `RPUSH` and `SADD` on one key |
