# 181. A hunt through the libraries

**Method.** Someone who wrote none of the libraries read them, tried each suspicion on a real cluster, and then ran applications that check every answer under
random faults. The hunt began at 2a5c600, with debug builds on a busy machine of 32 cores. The faults below were found by reading, or by aimed probes. The random runs found none.

## What broke, worst first

| Fault | How it showed | Now |
| --- | --- | --- |
| **A lost cluster's native clients wrote into its replacement** | With every process killed and a new cluster started at the same addresses, the new one held their counters in 6 runs of 6. In three of those we also restarted its workers | Refused |
| **Rust's `resume` dropped a token's database** | Found by reading: a gateway's token for database 3 went on in database 0 | A native session has a database, and `session_in` starts one |
| A native client of a replaced cluster waited for ever | No error in any of those runs | It stops, and says to connect again |
| One older gateway could say "not run" for all | In Python and TypeScript, two refusals by one gateway counted as one from each of two. The other might have run the command | Each gateway must refuse |
| A blocking read held up other sessions | In TypeScript, another session's `GET` waited 2 s behind `XREAD BLOCK 2000`. With `BLOCK 0`, the `XADD` that would have ended it waited behind it too, and the read ended in doubt. By reading, Rust gave nil at once, and took a `WATCH` that guarded nothing | Refused in every library |
| C# changed doubles | 21 of about 60,000 random scores came back different, because of the format `R` on Mono | 0 |
| TypeScript's `resume(undefined)` started a new session | It would be told of no loss | A `TypeError` |
| TypeScript merged keys | Two strings with different halves of a surrogate pair were one key | A `TypeError` |
| URLs with different databases were accepted | By reading: a session's database depended on which gateway started it | Refused |
| Python could not make a consumer group | Every `xgroup_…` and `xinfo_…` method, and `memory_usage`, sent two words as one and got "unknown command" | They work |
| A Python session could stay in doubt for ever | A script failed with `LOADING the level`, which redis-py's parser took for a broken connection at every retry | The command's own error |
| asyncio hung with eager tasks | A gateway that failed at once was never passed over | It is |
| Python and TypeScript kept up to 256 committed commands for each session, of any size | After 50 committed saves of 1 MiB, a Python session held over 25 MiB | They also ask what is committed after 256 KiB |
| Smaller ones | `RollbackError` could not be unpickled. `execute("chain", …)` in lower case hid a failed step. `mget([])` was an error. After a final doubt, Rust said that later calls were in doubt too. ioredis printed a warning for a user who may not send `INFO` | Fixed. The last has no test |

**The replaced cluster.** A worker checked a client's cluster only if it had a view, and it listens before it has one. A client that reconnects every 100 ms finds that gap.
We failed to reproduce it 14 times, because we stopped the old cluster cleanly. Our guess is that its last view then has no shard serving, so its clients send nothing. A disaster is not so tidy.
The worker now checks those greetings when its first view comes. Refusing every greeting until then would have been shorter, but would make clients back off at each ordinary restart.

The client must not give up on a cluster that is only down, while one of its addresses has passed to another. So it stops only when another cluster has answered at more than half of the addresses that it knows,
with no live feed in between. A replacement at other addresses still looks like an outage.

**Blocking.** We could have given each blocking call a connection of its own. But a wait longer than the socket's timeout becomes a retry, which begins the wait again, and `XREAD … $` would then skip entries.
Refusing has a cost: short blocking calls used to work in blocking Python.

**Typed commands.** The tests of coverage passed for the wrong reasons. Python's took `bitfield_ro` for `bitfield`, and never called a method with a subcommand. Python gained `bitfield`, `xsetid` and the two
read-only `georadius` commands. Rust gained the four `georadius` commands, and four subcommands of `XGROUP` and `XINFO`.

## What held

Each session counted on four keys of its own, ran chains, timed out, cancelled calls, waited, and passed its token between clients. It checked every reply, and every rollback's `kept`, `issued` and list
of lost commands, against its own record. The faults were killed and paused workers, gateways and coordinators, paused clients, reset connections, drains, and killing the whole cluster.
The clusters had three nodes and eight shards. Gateways reached their workers through shared memory. These programs were not kept.

| Clients | Also | Seconds | Answers | Losses told | Wrong answers or hangs |
| --- | --- | --- | --- | --- | --- |
| Rust: two tokio runtimes on two clients, and reactors with forwarders or a multiplexer | | 150 | 9,163,757 | 35,295 | 0 |
| Python (threads, deferred calls and asyncio), and TypeScript | | 150 | 326,613 | 1,194 | 0 |
| All of those | TLS, a named user, numbered databases, two copies, hiredis | 240 | 14,442,157 | 4,363 | 0 |
| C++ with AddressSanitizer and UBSan, on three threads. The library itself was not instrumented | 935 queues freed with calls under way | 120 | 1,338,100 | 2,729 | 0 |
| Rust, after the fixes | Silently dropped connections, numbered databases, and more drivers at a lower rate | 300 | 14,955,712 | 26,967 | 0 |
| Python 3.13 and TypeScript, after the fixes | Silently dropped connections, two copies | 300 | 434,000 | 1,560 | 0 |

- Once the Rust clients were dropped, one thread and four descriptors were left.
- Under valgrind, the C library's test of misuse made no invalid access. Three buffers of 218 bytes in all were called lost at exit. We take them for live ones, whose pointers were at their ends.
- C# left 3,000 queues and 100 clients to the garbage collector, and raced calls against `Dispose`.
- Values of 60 MiB, 900,000 arguments, empty keys, NaN, infinities, the ends of 64 bits, timeouts of zero and of `Duration::MAX`, a full shard, an expired token, and no descriptors left each gave a right answer or a clear error.
- `cargo package --workspace` builds all 19 crates from their archives. The wheel works on Python 3.10 and 3.13, and a caller passes `mypy --strict`. The npm archive works in an empty project from an ES module, CommonJS and TypeScript, on Node.js 20.20.

## What is left

- A script that returns a map with a table for a key leaves a Python session in doubt for ever under RESP3, because redis-py cannot parse it.
- With redis-py 6 and hiredis, a script's own error code is reported as `ERR`.
- In C, C++ and C#, an error that a script puts inside an array comes as bytes.
- After a broken connection, a misspelt command now stays in doubt for as long as any one gateway is down.
- We did not try `rewind` with live clients, .NET, gevent, or `fork` beyond the scenarios that exist.
