# Typed commands in Python, TypeScript and Rust

At 13c9553 a Python or TypeScript session had only `execute("HGETALL", key)`, and gave the reply as the protocol did. Rust had 21 typed methods,
with bytes for arguments and replies, and other names than the rest for the session's own calls. Options below were argued unless they have a number.

## Python and TypeScript: borrow the methods

| Option | For | Against |
| --- | --- | --- |
| Write or generate our own methods | One shape in every language | A user knows `zadd(key, {member: score})` from redis-py, and ours would differ in small ways |
| Inherit redis-py's mixins, and override `execute_command` | No list to keep | It offers streams and scripts too. And redis-py's frame would lie between the end of a doubt and the caller, where a signal could lose the reply |
| Call redis-py's method on a stand-in that notes the command, then run that | Its signatures, documentation and conversions | A line for each command |

We took the last. TypeScript takes ioredis's declarations by `Pick`, and needs only two conversions of its own. Tests hold both lists against the command
table, and compare about 35 calls in each with the stock client's, in Python under four settings.

**That comparison found a bug.** In TypeScript, `ZSCORE` of 1.5 threw a `SyntaxError`. The library has ioredis give integers as digits, so that none is rounded,
and in RESP3 a score comes the same way. No scenario had read a fractional score. Its connections now speak RESP2, and every library reads one.

Where ioredis's types would lose something, TypeScript departs from them: a value that is not UTF-8 is a `Buffer`, though it is declared a string.
An object cannot have such a name at all, so `hgetall` throws for one.

## Blocking Python

A thread that blocks has one command in flight, whatever the library does. Sharing connections among threads, through an event loop in the background, would
save connections and add two thread switches to each call. It would do nothing for a server with one thread. Instead `client.run(calls)` steps many
sessions' state machines together, and writes their requests in bursts on one connection. The rules needed no change, since they were already generators with no I/O.

A list of results cannot be returned atomically with the end of many doubts, so each call has a `result()`, and its command is in doubt until that is taken.
The first version freed its sessions in a loop in `finally`. The test that interrupts at every point stopped it half-way, and left a session busy for ever.
They now share one flag.

## Rust

| Option for the caller's types | Against |
| --- | --- |
| Every method generic in its result, as in redis-rs | `session.set(k, v).await?` needs an annotation, and existing programs stop compiling |
| A second method for each, such as `get_as` | Twice the methods |
| Convert the owned `Reply` afterwards | It allocates a tree, even for a counter read by `GET` |
| A usual type, and `.to::<T>()` on the future | One wrapper type in every signature |

We took the last. Arguments are written straight into the request, and the result is read straight from the encoded reply. Allocations on the calling thread,
counted over 5,000 calls each at 5b0ac2c:

| Call | Allocations for each |
| --- | --- |
| `command_encoded`, with no conversion | 0.01 |
| `incrby`, `zincrby`, `get(…).to::<u64>()` | 0.00 |
| `get`, which returns a `Vec` | 1.00 |

Rates were not measured. One program stops compiling: one that passes its own `AsRef<[u8]>` type, or a generic one, as a key. A trait cannot cover both that and numbers.
Old names remain, deprecated. `committed()` was one, so the count that other languages call `committed` is still `known_committed`.

The Rust trade predated timeouts: with `Config::timeout` set, a credit that timed out would have ended it with the gold in neither purse. The native drivers
now set one, and two scenarios hold a reply for longer.
