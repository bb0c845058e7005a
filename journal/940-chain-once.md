# 940. `CHAIN ONCE`

**The problem.** A stateless service can keep no token for each player, so a retried order was charged twice. And chains on one connection ran one at a time: 150 to 180 a second.

## What the model changed

The first design was modelled without holds, mirrors or expiry. `models/chain_names.py` adds them, and a rival chain. Six cases hold (134,000 states, 14 s), and nine flaws are found. Four of those are new rules:

| If | Then | So |
| --- | --- | --- |
| The name is held only when the checks pass | A failed chain's outcome overwrites a counter that another chain holds | The home always checks, and always holds the name |
| The home does not know that the first step, which is elsewhere, may have run | The next driver gives up its holds, and a rival spoils the credit | The home logs a *beginning*, after the checks |
| It logs that for a chain that is going to fail | After a rollback the chain takes holds without waiting | It logs it only if all checks passed |
| A first debit fails, and the closing releases the holds | A rollback keeps the beginning and loses the failure | Those holds last until the closing is committed |

Reading the code found one more. A course took the lowest pay-back's number for the place where it had stopped, since the first pay-back ran on the home. With a name it need not, and if its shard is given up, the second debit was paid back twice.
Each shard now works that place out from its own first debit. Only a unit test guards this.

## Choices

- **The record.** A name is a mark and a `SETEX` at the front of the record's commands, and a beginning is a step's receipt with index 254. So no entry of the log changed, and the fixtures of 0.2.0 and 0.3.0 open as before.
- **The closing waits for holds,** in place of a check, was rejected: two chains that write each other's names would wait for ever.
- **The outcome is text,** so that `GET` works in a client that decodes replies. It has 128 bits of BLAKE3 of the steps. Anyone may overwrite it, so it is parsed item by item, and whatever does not fit is a `CONFLICT`.
- **A repeat of an open chain** is parked until that closes, and then asks again. Plain deferral was simpler, but offers a shard one request in 10 ms, and a thousand repeats of a stuck chain would delay every other deferred write.
- **A repeat keeps a receipt,** or a late attempt at it would run once the key had gone. A first attempt with no token needs none.
- **Far past the memory limit** a token's `OOM` has no receipt. Its retry then either gets `OOM` although the name has an outcome, or an outcome although its `DO` got `OOM`. The simulator found this (seed 1000109). We chose the second, and the contract says so.
- **The gateway** runs it as a call with a session of its own. Plain commands used to wait for all calls, which would have made a `GET` between two orders cost a commit. They now pass these, and withheld replies may stand anywhere in the queue.
  The first version gave such a call the deadline of the plain command ahead of it, and 8 of 200 seeds saw an early `INDOUBT`.
- **An attempt that is held up.** A reader paused a gateway that had read 300 orders with 3 s to live, and sent them elsewhere. When it woke, 128 that were already in its buffers found their keys expired, and ran again.
  The home now doubts an attempt with no token whose stamp has been out of date for half its seconds, or for ten. A sender that is still waiting just sends it again. Refusing it outright would have put a native session in doubt after every long outage.
  In twelve such rounds each, orders ran twice in three before, and in none after. A retry is not judged, and a worker that has just started knows no old stamps, so two faults together can still do it. So can a delay before the gateway, which is a limit.

## Speed

    TMPDIR=/dev/shm python3 scripts/performance orders 6

A release build of `210aa338`, on a 32-vCPU EPYC that also ran the generator: two copies, four nodes, 16 workers. An order is a debit and a credit, with no token, and payees are skewed (Zipf 0.99). No answer was wrong.
The host withheld 63, 19 and 4 processor-seconds of about 1,400 in the three runs.

| | Target | Three runs |
| --- | --- | --- |
| One connection, at 20,000 a second: p99, ms | Served | 15.6, 9.2, 9.0 |
| One connection's peak | 20,000 | About 90,000 in each |
| Peak at the cluster ports | | 260,000, 280,000, 290,000 |
| Served of 300,000, at the cluster ports | 300,000, with p99 under 50 ms | **200,000, 230,000, 240,000**, and seconds behind |
| The same, through the gateways | | **260,000, 270,000, 280,000**, and over a second behind |

**So 300,000 a second is missed.** In single runs, 200,000 a second had a p50 of 40 ms and a p99 of 68, and of 300,000 offered, 20 workers served 245,000, the native client 201,000, and files on a disk 190,000.
We did not find the rate at which p99 is 50 ms.

A worker spends about 55 µs on an order. It has three checks, two steps and a closing, and waits four times for a mirror. The profile, from a crowded machine, is flat: the kernel 23%, ordered maps and their copying about 12%, the allocator 6%, and no function of ours over 2%.
Nothing was tuned. The compiler's profile predates this code, and `pgo/auction.toml` now has orders.

On that crowded machine, with redis-py, a lone order took 6 to 8 ms and a repeat 1 to 3, on each port. A pipeline of 1,000 took 55 to 80 ms, and 40 to 130 if half were `GET`s.

## Tests changed

Half of the simulator's and the fault runner's chains now have names, so a seed under `--chains` tells another story. Every planted bug of chains is still caught. The backup's traders and the generator's runs through deaths send named chains too.
The checker lets a stray `OOM` differ from a named chain's answer, as above. The course's tests give their receipts through `Findings::of_receipts`.

## Left, in order of worth

1. Train the compiler's profile again, and measure.
2. Do less for each order. A lone debit's check and step could be one message, and a home with no step could log one entry in place of a hold and a beginning. Each pair of shards has its own small map of receipts, which is seldom in the cache.
3. An overloaded cluster serves a fifth less than its peak, since more open chains fit the cache worse (a guess).
4. `COMMAND` can give only one place for `CHAIN`'s key, which for `ONCE` is the seconds. So redis-py's cluster client sends all orders to one worker, which forwards them. `COMMAND GETKEYS` is right.
