# Serving scripts and streams, and mending what they broke

**The problem.** e20c5aa had scripts ([155](155-lua.md), [156](156-where-scripts-are-kept.md)) and streams ([157](157-streams-and-other-types.md)). An independent check found six bugs in them, and a stream
that took five times Redis's memory. Reading the code for those showed three more. Options with no figures were argued, not measured.

## A slow script got its worker killed

A script was looked at every 100 instructions, and one instruction can take as long as a pass over the heap.

| Option | Verdict |
| --- | --- |
| Charge `table.concat`, which the report used | Needed, since it prints numbers. But `a < b`, `a .. b` and `s + 0` are instructions, and cannot be wrapped |
| A timer's signal that sets the hook | Exact, but it must know which coroutine is running |
| Run with little memory first, and again slowly if that fails | A library's variables would change twice |
| Look more often as the heap grows | Chosen. It needs a hook of our own, in `unsafe` code |

The heap is measured every ten instructions and at each return. From 16 MiB on, the clock is read after every instruction. Seven endless or huge scripts, such as one that compares 60 MB of zero bytes,
were refused after 0.8 to 1.7 s on a machine with a load of 130, and no worker died. The cost is that a loop of pure arithmetic takes twice Valkey's time.
What is left: one `..` can multiply the heap, and up to nine instructions then run before the next look. [212](212-promises-and-new-commands.md) closes that.

Each script also had 10 ms for free, so a transaction of thousands could run for minutes. The allowance was there because the clock moves in ticks of some milliseconds. But a tick that falls inside a short script
is a fair sample of all of them, so it is now charged. 20,000 slow scripts in one transaction are refused after 0.8 s.

## Shards kept different functions

Nothing ordered two loads. Visiting the shards in turn is no cure, since one load can overtake another. A version for each library would need tombstones, and two libraries could still claim one function's name.
So all libraries are one value. Shard 0 makes each change and gives it a version, and the gateway copies the result to the others, which keep the newest. Any later change, even one that fails, repairs a copy that was cut short.

On the fast port a rollback could still take part of a load that had been answered. So loads run in a session there too, and are answered once committed. `SCRIPT FLUSH` on 128 shards took 50 to 180 ms on that busy machine.
The cost is that each change logs every library on every shard.

## Memory

- **Lua's heap.** Each shard kept up to 8 MiB. A worker's shards now share one interpreter. It belongs to the worker and not to the thread, so a seed of the simulator does not depend on earlier seeds, which was 156's objection.
  After the check's script, two workers had grown from 56 to 76 MiB.
- **`EVAL` stored its scripts for weeks.** It now stores nothing. Storing had not done its job anyway: ioredis sends `EVAL` once and then `EVALSHA` for any key, also inside `MULTI`, and only one shard had the script.
  The gateway now remembers sources and sends them in place of the hash. That costs the source's bytes with each such call, which we did not measure for large scripts. It cannot do so for a token, whose receipt
  compares the command's bytes.
- **`SCRIPT LOAD`** had the same flaw times the number of shards, and now has a limit whose error names the cure.
- **A script was let in as a removal,** so it could fill the reserve that a full disk keeps for deletions. A request now learns whether growth would have been let in, and is refused at its first command that grows.
  Our first form told a native client's pipeline that it was too large, where plain commands wait for the disk. The simulator found that in one seed of 259.
  `XGROUP` uses the same, so `DESTROY` works at the memory limit.

A script's `OOM` no longer reaches the command before it, and a test holds that.

## Streams

157 rejected blocks because an append would log one. That mixed up the log with memory: effects still name single cells, and only the map packs them, 2 KiB to a block. Ids also lost their leading zeros.
400,000 small entries took 45 MiB, and now take under 8 by the store's own count.

Destroying a group made four effects for each pending entry. One effect now removes a range of cells, and moves whole blocks to the undo. A trim uses it too. An inverse for each cell would have been simpler,
but would only have raised the limit a few times. `DELCONSUMER` still goes one by one if other consumers have entries pending.

## Beside Valkey 9.1

`valkey-benchmark -c 8 -P 64 -r 100` on the fast port, with one worker and one gateway thread, in a release build. Valkey kept no log. The machine had a load of 60 to 140, so these are processor microseconds for each command, and rough.

| | Valkey, three runs | Worker before, two runs | Worker after | Gateway after |
| --- | --- | --- | --- | --- |
| `EVAL "return 1"` | 1.8 to 2.6 | 6.4 to 7.8 | 2.5 | 1.1 |
| `EVAL` with three commands | 7.8 to 9.1 | 13.5 to 16.5 | 5.8 | 1.6 |
| `EVALSHA` of the same | 6.8 to 7.1 | 13.0 to 14.8 | 5.8 | 1.6 |
| `EVAL` of 10,000 additions | 86 to 92 | 166 to 194 | 169 | 3.3 |
| `XADD` | 1.9 to 2.4 | 2.0 to 2.4 | 2.3 | 0.9 |
| `XRANGE … COUNT 100` | 49 to 53 | 12 to 13 | 16 | 16 |

The worst gap was a script's fixed cost. With a limit on memory, mlua wraps each allocation in a protected call, and in Lua 5.1 that allocates too. `script/src/stack.rs` now passes arguments and simple replies on Lua's own stack.
That is the only change between "before" and "after" that touches these commands.

`cjson.decode` paid the same price. Lifting the limit while it reads a short text took 3,000 small objects from 21 to 7 ms in a dev build, against Valkey's 4. The other libraries were not timed.

## Tests

With `--scripts`, the simulator's streams now also destroy their group, and it catches a planted bug that keeps no removed range. Two of e20c5aa's tests changed with the design: `EVAL`'s scripts no longer outlive a restart,
and `XTRIM` no longer pays for its entries' bytes, which it does not read.
