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

The 40 runs had 1,014 faults, 563 rollbacks, 15,337,198 surviving operations and no violation. No run failed.
It was not run on several machines, and it counted 0 cases of the exception for a late first attempt.

This is `outside/run.py` in both modes of `--on-crash`, on a release build of commit 577d340, about eight shapes at a time on a busy 32-core VM. No history broke a promise,
and all 58 rules held. Each was run once, except that three shapes were run again with `--min-checkpoint-ms 200`, since waiters had shortened their checkpoints. The table has those runs.

| Shape | `--on-crash` | Faults | Rollbacks | Losses told | Operations kept | Told lost | Widest loss | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One node, one copy | recover | 18 | 3 | 27 | 191,595 | 28 | 0 ms | 0 |
| | rollback | 18 | 13 | 222 | 195,570 | 3,189 | 896 ms | 0 |
| Three nodes, one copy, `--max-loss-ms 400` | recover | 22 | 7 | 185 | 305,205 | 1,260 | 356 ms | 0 |
| | rollback | 22 | 17 | 396 | 276,208 | 2,674 | 357 ms | 0 |
| Three nodes, two copies | recover | 27 | 6 | 171 | 307,816 | 2,192 | 652 ms | 0 |
| | rollback | 27 | 26 | 720 | 362,469 | 7,109 | 895 ms | 0 |
| Five nodes, two copies | recover | 27 | 9 | 433 | 516,805 | 12,388 | 891 ms | 0 |
| | rollback | 27 | 35 | 1,458 | 462,137 | 22,324 | 898 ms | 0 |
| Three nodes, two copies, etcd | recover | 29 | 12 | 285 | 485,259 | 2,462 | 860 ms | 0 |
| | rollback | 29 | 29 | 731 | 416,406 | 9,077 | 889 ms | 0 |
| Four nodes, two copies, a process for each shard | recover | 27 | 10 | 317 | 481,776 | 6,591 | 731 ms | 0 |
| | rollback | 27 | 31 | 873 | 359,920 | 11,279 | 896 ms | 0 |
| Two nodes, one copy, migrations | recover | 22 | 10 | 225 | 299,024 | 1,139 | 870 ms | 0 |
| | rollback | 22 | 16 | 407 | 246,375 | 6,957 | 890 ms | 0 |
| Three nodes, two copies, etcd, migrations | recover | 29 | 8 | 226 | 452,976 | 1,980 | 786 ms | 0 |
| | rollback | 29 | 29 | 728 | 419,144 | 7,949 | 847 ms | 0 |
| Five nodes, two copies, etcd, 15 workers behind relays | recover | 38 | 10 | 499 | 580,793 | 7,517 | 755 ms | 0 |
| | rollback | 38 | 49 | 1,822 | 525,110 | 20,483 | 894 ms | 0 |
| Three nodes, one copy, TLS, nine workers behind relays | recover | 31 | 5 | 197 | 403,517 | 1,590 | 724 ms | 0 |
| | rollback | 31 | 23 | 844 | 339,080 | 8,371 | 892 ms | 0 |
| Four nodes, two copies, TLS, 48 workers, one for each shard | recover | 27 | 8 | 211 | 401,805 | 5,403 | 832 ms | 0 |
| | rollback | 27 | 40 | 694 | 465,759 | 12,161 | 848 ms | 0 |
| Three nodes, two copies, etcd, trades | recover | 29 | 6 | 214 | 371,682 | 1,050 | 801 ms | 0 |
| | rollback | 29 | 26 | 1,145 | 253,438 | 6,687 | 824 ms | 0 |
| Two nodes, one copy, migrations, trades | recover | 22 | 7 | 202 | 284,649 | 2,438 | 671 ms | 0 |
| | rollback | 22 | 20 | 567 | 320,902 | 9,145 | 895 ms | 0 |
| Four nodes, two copies, etcd, 132 workers, trades | recover | 31 | 7 | 323 | 676,289 | 7,103 | 884 ms | 0 |
| | rollback | 31 | 23 | 768 | 518,643 | 13,117 | 820 ms | 0 |
| Mistakes: three nodes, one copy | recover | 13 | 9 | 106 | 224,408 | 472 | 860 ms | 0 |
| | rollback | 13 | 11 | 135 | 213,044 | 553 | 864 ms | 0 |
| Mistakes: three nodes, two copies | recover | 13 | 7 | 106 | 177,743 | 1,049 | 892 ms | 0 |
| | rollback | 13 | 8 | 119 | 159,707 | 357 | 859 ms | 0 |
| Crashes: two nodes, one copy, trades | recover | 25 | 0 | 0 | 414,523 | 0 | 0 ms | 0 |
| Crashes: three nodes, two copies, trades | recover | 25 | 0 | 0 | 392,073 | 0 | 0 ms | 0 |
| Crashes: four nodes, two copies, etcd, relays | recover | 25 | 0 | 0 | 505,948 | 0 | 0 ms | 0 |
| Crashes: three nodes, two copies, migrations | recover | 25 | 0 | 0 | 496,792 | 0 | 0 ms | 0 |

That is 910 faults and 13,504,590 surviving operations. The durable port answered 985,154 plain commands and lost none. The fast port answered 2,426,192 and
lost 8,652 writes, all to rollbacks. 68,846 `DO`s were repeated. The crashes killed 171 workers, and supervisors replaced 55 paused ones.
Twenty-four clean stops of three nodes lost none of 180,228 more operations.

The shapes with migrations have `--balance-above 100` and a hot spot that wanders, so shards keep migrating between a node's workers, and
`--gateway-threads 8`, so each gateway's threads share connections. `status` showed 1,131 migrations, and 355 of them
were in calm spells, where a rollback is a violation. In five shapes, sessions also take locks, of which 25,112 expired.
In those with trades, 705,711 transactions were replayed on the model, and 142 times a rollback kept a debit and took its credit.
