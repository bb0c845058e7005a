# Lua: the stock interpreter, in a sandbox that can always stop it

**The problem.** Scripts blocked 8 of the 15 game back ends that we tried, and most job queues and locks. They are written for Redis's Lua, which is 5.1.5 with a
patch for read-only tables. Redis lets one run for ever. We cannot: while a worker is busy every commit waits, and after half a second with nothing to show its supervisor kills it.

**Which interpreter.** Both come with mlua. Argued, not measured.

| | Lua 5.1.5 | Luau |
| --- | --- | --- |
| Scripts' results | As in Redis | Numbers print with other digits, so `x .. ''` can store another value |
| Read-only tables, and stopping a pattern match | We must add them | Built in |
| Build | A C compiler | A C++ compiler, which the main build does without |

A wrong digit is a wrong answer, so we took 5.1.5 and paid for the sandbox.

**What an instruction hook does not stop.** We read the library's source for loops that run no instructions, and for ways to outlive an error. `store/src/tests/scripts.rs` has each.

| Way out | Answer |
| --- | --- |
| Patterns take exponential time, and recurse without a bound | Our own matcher, which counts its steps. 20,000 random patterns give what Redis gives |
| `pcall` and coroutines catch the error that stops a script | Each asks, when it catches anything, whether the script has been stopped |
| An `xpcall` handler runs with hooks off | `xpcall` is a `pcall` and then the handler |
| Each coroutine counts from zero, so a tree of short ones is never charged | Making one is charged |
| `table.insert(t, -2^29, 1)`, `table.sort`, `string.rep`; the compiler's quadratic lists of jumps | Charged first, or made to run instructions |
| `unpack` overflows an `int`; bytecode is not checked; the parser does not keep a chunk's name from the collector | Bounds; source only; three fixed names that are kept alive |
| A table that holds another twice doubles with each level when it is encoded | Every encoder charges for each value |

**Counting was not enough.** We meant to keep the rule that work is counted and never timed. But `s < s` on a long string is one instruction, and no hook can see its
operands. So the driver lends the store the thread's processor time, and past 10 ms a script pays for half of its time if that is more than its count. A paused process uses none.
The simulator lends no clock, and stays deterministic.

`cargo run --release -p tidemark-store --example long_commands eval` runs endless loops under a worker's limits. On a busy 32-core virtual machine, with the time to undo:

| The loop's body | Stopped after | By |
| --- | --- | --- |
| `n = n + 1` | 179 ms | The count |
| `redis.call('incr', …)` | 222 ms | The count |
| `cjson` and `cmsgpack`, both ways | 217 and 189 ms | The count |
| `s:find('a-b')` on 8 MB | 277 ms | The count |
| `n = {n}` | 140 ms | Memory |
| `s < s`, `s .. 'a'` or `tonumber(s)` on 8 MB | 611 to 629 ms | The clock |
| `table.concat` of 100,000 numbers | 959 ms | The clock |

**What is left.** A script is looked at every 100 instructions, so it overruns by as many of its slowest, as the last row shows. One that is built to do harm with strings of
tens of megabytes can hold a worker for a second or two, and may get it restarted. That loses no data.

**Fuzzing.** Few random texts compile, so the target `scripts` also reads its input as calls of the libraries with arguments of every type. Five minutes on four cores ran 977,000 inputs and found nothing. That was without a sanitizer, so it says little about Lua's own C.

**Users.** A named user could at first run scripts only if it had every key, since a shard knows no users. That kept a queue with a key prefix from being limited to it, and
let a user without `FLUSHDB` call it from a script. The gateway now sends the user's rights as the command's last argument, and the shard checks each call.

[216](216-scripts-and-streams.md) replaces the fixed interval of 100 instructions, and the 10 ms that were free.
