# 212. An independent check of the promises, and of the new commands

**The problem.** The server had been divided anew, its rules on disks and sessions had changed, and it had gained scripts, streams and more. This check was made by someone who wrote none of that.

## The promises

The load check ran once at d91c6d8e, on a dev build. The machine's load was up to 380, and the disks' images were in memory. Nothing in the check was changed: it asks for no service that the new rules refuse.

Its 22 shapes met 437 faults and 128 rollbacks. 3,234,912 recorded operations were kept, and the widest loss spanned 898 ms. No shape timed out or was vacuous, and the checker failed all 25 doctored histories.
**P12 broke with one copy,** in one shape and one of the 12 cases, which is [E3](bug-E3-one-stalled-disk.md). All else held. The run says nothing of later commits, and sends none of the new commands.

## Bugs in scripts

The first three got a worker killed. All are fixed, each with a test that failed before.

| What was sent | Cause | Fix |
| --- | --- | --- |
| 30,000 or more similar values of 1 KB, from `LRANGE`, `ARGV` or `cjson.decode` | Lua compares each with all before it, and no instruction runs meanwhile | Every charge in a library also reads the clock. So does the compiler, which took 3 s over such constants |
| One long string thousands of times, to `math.max`, `string.format`, `table.foreach`, `bit.bor` or `struct.pack` | Each read it as a number, unpaid | They pay for its bytes, and `foreach` is in Lua |
| A `..` that makes 60 MB of zeros, and then comparisons | The nine unseen instructions of [216](216-scripts-and-streams.md). It showed in one run of three | The heap is measured in the instruction that doubles it |
| An error that ends in "not enough memory" | It was taken for Lua's own, so the script was undone, even under `pcall` | Only those exact words count. A script that raises just them, with no position, is still undone |

The first is now refused after 0.6 s, where Valkey answers. That is [D83](bug-D83-similar-strings-in-lua.md).

For the third we first wrapped Lua's allocator, but mlua then refuses to limit memory. Instead each collection now runs to its end at once, and a finalizer measures the heap. In 20 alignments, with and without
a coroutine, the script was refused after at most 1.3 s of processor time. The fixes' cost was lost in a noise of nearly twofold, except that a loop of `math.max` was 10 to 60% slower.

## What held

All of this ran on real processes.

- **State.** In five runs of about 11,000 random commands, in databases 0, 5 and 15, a fifth of them through scripts, replies and contents were compared with Valkey 9.1's. That was repeated after rollbacks or killed workers,
  a drain, a restart, a crash, and a restore into seven shards. Only the number of consumers differed: one that has got nothing is not created, as in Redis 7.0.
- **Bounds.** About 60 outsized commands and loops on streams, bitmaps, HyperLogLogs, places and `SORT` each took at most 0.8 s of processor time. `DELCONSUMER` removed 520,000 pending entries.
  A hash of a million fields was renamed during a backup, and then they all expired at once.
- **A full disk and the memory limit.** Large `SETBIT`s and scripts, and `SORT … STORE`, were refused with no rollback. Deadlines and deletions went on working.
- **`WATCH`** agreed with Valkey in 29 cases of 30, expiry among them, and failed the transaction after a rollback or a move.
- **Functions.** Killing a gateway in `FUNCTION LOAD` left shards with two versions, as the manual warns. The next load mended that, although it failed.
- **Clients.** The Python library ran 42,000 scripts exactly once through killed workers and gateways. redis-py's locks and transactions worked, and so did ioredis's scripts after `SCRIPT FLUSH`.
- `restore` refused a cluster that had keys only in database 5.

The manual was corrected in three things. `XREADGROUP` ends a watch on its stream. `SCRIPT FLUSH` leaves what other gateways remember of `EVAL`. One command delivers about 70,000 entries, and not 100,000.

## The tests of a clean stop

165b292e made a gateway believe a pause only in a second turn. Its edits to the tests were as strict, but it weakened three that still moved the clock in one step. All then passed with the pause cut from 250 to 150 ms,
or from 5 s to 250 ms within a transaction. They now take both turns, and fail for each of those.

## The promises again

A second independent check ran the whole load check once more, unchanged, on a dev build of 07c7e7f7. The machine's load was 66 to 169, and the disks' images were in memory.

Its 22 shapes met 492 faults and 140 rollbacks. 4,492,783 recorded operations were kept, the widest loss spanned 899 ms, and the longest recovery took 5.4 s. No shape timed out or was vacuous, and the checker failed all 25 doctored histories.

**The check failed, again only on P12 with one copy,** which is [E3](bug-E3-one-stalled-disk.md). It broke in all three stalls of `stalled-disk-one-copy`, and in one of the 12 cases, where a commit on a healthy disk waited 2.5 s.
53 promises held, and the check does not cover the other 18. It still sends none of the new commands. The build lacked a9138386, a later fix to scripts.

## Three changes to the libraries' tests

These were checked by reading, and were not run.

| Commit | Change | As strict as before? |
| --- | --- | --- |
| 8d67fa5d | A Python test repeats `resolve` by itself | Yes. It is the example's former `insist`, with the same two errors, pause and expected result. Neither has a deadline |
| 301a3028 | The scenarios' `Cluster.get` repeats a read after `TRYAGAIN` or `INDOUBT` | In values, yes: it returns the first that it reads, and raises any other error. In time, no |
| 07c7e7f7 | A scenario expects `DUMP` to be refused, in place of `XLEN` | Its assertions are the same, but it covers one kind of refusal fewer |

**301a3028** lets a read wait 60 s, where it had one `--op-timeout-ms`. That is right for the scenario of a long outage, which gave a killed worker 500 ms to return, and nothing promises that.
But every other caller had 3 s and now waits too, even where there is no fault, so these reads no longer notice a needless `TRYAGAIN`. And 60 s is twice what P20 allows.
To be as strict, only that scenario should wait, and for at most 30 s. P20 and P38 held in the run above.

**07c7e7f7** had to drop `XLEN`, which now runs. But `XLEN` was refused as "not supported", and `DUMP` is an unknown command, like the `NOSUCH` already in that list.
The Python and TypeScript libraries match those two texts separately, and no test now gives them the first. Only a gateway of an earlier release says it to a token's command, so a test needs the proxy to give that answer.

Both tests were then tightened in those ways.
