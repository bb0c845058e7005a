# The outside check, for the promises added since 13c9553

The [outside check](40-outside-check.md) knew six promises and one port. Since then the contract has gained the fast and durable ports, shared
connections, a repeated `DO`, workers that die without loss, and refusals of old stores and wrong disks. Their authors had tested them, but nobody
had held real processes to the documents alone. This was written from the documents, and the Rust source was read only to trace the failures below.

## Choices

**The new clients use the old clients' keys.** Keys of their own would have been simpler, but the likeliest bugs lie between the ports: a token that reads a
fast write which is then lost, or a durable read of a token's uncommitted write. On shared lists the existing rules for orphans and real time catch those. So every
shape now also has five clients of each new port, and sixteen tokens on a few shared connections.

**A plain command has a fate of its own.** It has no session, so the replay by prefix does not apply.

| Command | Its fate |
| --- | --- |
| Answered on the durable port | It survived, so its reply must agree with the final lists |
| A write answered on the fast port | The lists say. If it is there, it is at the place that its reply gave. If not, the next wait that answers must say so |
| A read answered on the fast port | Unknown, unless no rollback came after it |
| `INDOUBT`, or no reply | Either, once at most, and in no order |
| `TRYAGAIN` | It is not there |

Two ways to check more of the fast reads were argued and dropped. A read that names a surviving write need not have survived, because the gateway may have run that write again after
a rollback. And a steady world-line for some seconds proves nothing while disks are frozen. The shapes with no rollback check every fast read instead.

**A repeated `DO` is excused only where the documents excuse it.** The recorder notes whether the first attempt was answered, or may still be on its way. Only in the second
case may a write that was answered and then called lost be in the lists.

**Dying workers have shapes of their own,** because a rollback that is allowed anywhere in a run hides a needless one. In `crashes-*` the whole run counts as calm. Pauses
cluster around half a second, to race with the supervisor's kill. Operators' mistakes are in shapes of their own too, so that the old shapes draw the faults that they drew before.

## That it can fail

Each new rule has a doctored history in `outside/test_check.py`. Also, `crashes-one-copy` was run with `--on-crash rollback` and only its three
kills of two workers, and the checker gave 547 violations.

## Failures on the way

- `delete_store` waited in vain for the store to be written again. It had deleted the largest file in the directory, which is not the store but the space reserved for it.
- **One run of `relays` on 5aca7ba said that a process outlived `up`.** My first guess was a reused process id, since the machine went through all of them in a minute,
  and I changed the check for it. But 56 stops of that shape showed no reuse. The supervisor took a worker for ended if every thread listed in `/proc` was a zombie, and such a
  listing skips living threads while others exit. A copy of that test in C was wrong in 83 of 1,500 kills. So `up` could exit, or start a successor, before a worker was gone.
  f7866fd had meanwhile confined it to workers under a debugger, and the check is as it was. The one failure left no record of which process it was.
- **One run of `forty-eight-workers` with `--on-crash recover` was not `healthy` 30 s after a node's files were erased,** and its coordinator did not answer. The load average was 271 on 32 cores,
  and `crowd` beside it took 24 s over a fault of about five in the same half minute. With a debug build, the coordinator wants about 13% of a core in that shape. Confined to two cores it got 9% and
  the cluster recovered each time. Confined to one it got 2%, and failed in the same way. Starvation is the likely cause, but that run's share was not measured.
- With `--on-crash recover`, `relays-one-copy` lacked the rollback for a relay that it takes as proof of its faults. None is due in that mode, so a killed or paused relay must now cost none.
- In one run `up` vanished without a word. The shell that had put the check in the background ended while the check had `up` paused, and `up` got `SIGHUP`. That was reproduced on an idle
  cluster. Start a background check with `setsid`.

## The result

On a release build of 577d340, all 20 shapes passed: the four `crashes-*` with `--on-crash recover`, and the other 16 in both modes. All 58 rules held. The load average reached 300 on 32 cores.
A reviewer then noted that waiting clients now shorten the 200 ms checkpoints of three shapes, which leaves less uncommitted to lose. Those got `--min-checkpoint-ms 200`, and their four runs were made again.

The 40 runs had 1,014 faults, 563 rollbacks, 15,337,198 surviving operations and no violation. No run failed. [docs/guarantees.md](266a-runs-of-the-checks.md#on-one-machine) has the table, and
says where the check stops. It was not run on several machines, and it counted 0 cases of the exception for a late first attempt.
