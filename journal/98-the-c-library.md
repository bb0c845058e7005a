# A C library that survives its caller

Game servers are mostly C++ and C#, have thousands of sessions, and cannot block a frame. The library wraps the Rust client, so the session rules
have no fourth implementation ([entry 83](83-one-set-of-session-rules.md)). Options below were argued, not built.

## Handles

A pointer that has been freed cannot be checked, and a magic number behind it is read from freed memory. So a handle is a number in a table, never used twice, at the
price of a lock and a hash look-up for each call. The table has 64 parts. Each kind of handle is its own struct, so most mix-ups do not compile.

A flag that says "forked" is not enough for a child that wants to connect again, because another thread may have held one of the table's locks. The child leaves the parent's table
behind and begins its own. The test forks 40 times while three threads use and free each other's handles.

## Many calls from one thread

| Option | Against |
| --- | --- |
| Callbacks on the library's thread | Game state needs locks, and C# needs pinned delegates |
| A descriptor for the game's own `epoll` | A frame loop does not wait on one. It can be added to a queue later |
| `poll` fills an array of completions | Handling the first may free the session that owns the second's reply |
| `poll` does the I/O, and `next` takes one completion | Two functions |

We took the last. The queue is a small executor, and since the client's futures do their own I/O, the polling thread does it with no hand-over. Because `next` does no I/O, a loop that
starts a command for each reply still ends within the frame.

A session is busy until its completion is *taken*, and not only finished. Otherwise a credit could follow a debit whose failure was still in the queue. For the same reason,
freeing a queue leaves the commands in it to be resolved.

A reply belongs to its session until the next command, so there is nothing to free, and no allocation for most replies. A buffer for each thread would be smaller, but a call on
one session would then spoil another's reply. The wrappers copy replies, and keep a busy flag of their own until they have, since the library's ends when its function returns.

## What Rust programs never meet

- **`SIGPIPE`.** Rust programs ignore it. The standard library's `write` suppresses it, but rustls uses the vectored write, which does not, so a worker's death under TLS
  could have killed a C program. This was found by reading, and the test fails without the fix.
- **Exit handlers** run after the main thread's own variables are destroyed, and a server may well save state in one. The client's scratch buffer is such a variable, and now may be absent.
- **`dlclose`** would unmap code that the client's threads are running. The library is marked `nodelete`. No test covers that.

A release build aborts on a panic, so the library does not catch any, and checks its inputs instead.

## Tests and rate

C, C++ and C# each pass the shared scenarios that apply to them: 23, 23 and 22 of 31. The rest concern gateways, or `fork` under Mono. With seven libraries `clients/test.sh` took 95 seconds
on two cores, with the Rust code already built. C# has not been run on .NET or in Unity. `clients/c/rate.c` measures the rate.
