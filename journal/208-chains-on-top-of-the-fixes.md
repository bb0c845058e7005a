# Chains on top of the fixes, and actions

**The problem.** Our own `examples/trade.py` destroyed gold whenever it was killed between its debit and its credit. e20c5aa had [chains](150-chains.md), but it lacked about 300 later fixes,
and its chains had three known bugs. The design is unchanged. This says what differs.

## Memory

Twelve `SETBIT`s that each got `OOM` alone all ran in a chain, to 768 MiB under a limit of 64 MiB. A home asked only whether a shard was full already, and steps ran with no limit.

| Option | Trouble |
| --- | --- |
| Hold every step to the limit | A credit then fails behind its debit, just when a game is busiest |
| A step that reserves room, and is paid back | One more kind of step and of receipt, and a trip for each large write |
| The leader tells every worker of each one's room | e20c5aa told them who was full. Room changes all the time, so that is work for the leader that grows as the square of the workers |
| Workers give their room with their steps' results | Chosen, and the only one built. The coordinator knows nothing of chains |

The home adds up what a chain's words say that it may take on each worker, and refuses it if that does not fit. A worker's word stands for as long as it would take to fill at 1 GB/s, from 0.3 to 10 s.
With no such word the home asks, and defers the chain, which costs the first chain after a quiet spell about 10 ms. With no limit, none of this runs. A home that has no limit learns of another's only from its first answer.

No word of a `COPY` says how large it is. So a step is sure only of four times what it carries, 1 MiB of zeros and 64 KiB more. Past that it is held to the limit, and its `OOM` needs repair as any failed step does.

## Arguments

The trial refused only errors that began with `ERR`, so `SORT x STORE other` kept its debit. Now every error refuses, but for a list of those that depend on the data. `XGROUP`'s sample was named after the wrong argument.
The random test had skipped other errors too. Made stricter, it found that a pattern of `SORT` can still give `CROSSSLOT` at its step. Those keys come from the data, so that stays.

## Admission

Chains that found a shard's window full raced for its room at each commit. The bound on uncommitted bytes had met the same race, so the window now has a `Bound` too: after a commit, three quarters of the room are kept
for those that have waited longest. e20c5aa had tried keeping a quarter, and its simulator could not tell whether that helped. A test of the worker alone can.

## What the fixes asked of chains

- **Late attempts.** A token's chain is doubted as any token's write is, and its `OOM` takes a number and leaves a receipt. A chain with no token records a refusal once it has been sent twice.
  So its name can no longer be made from its session's next number alone, which a refusal does not use up. An untrusted client's names are hashed, or one could hide a token's tombstone.
- **Disks.** A step is admitted as a request is: by the disk's room, the throttle on removals and the worker's throttle. A pay-back or a closing may use the reserve.
- **Replies.** A gateway grants each request room for its reply. A longer one is fetched again from the receipt.
- **Backups** now outlive a rollback, so the chains' cursor goes back with the keys'.
- **Formats.** A chain's entry is the twelfth among receipts, and not the tenth.

## Actions

Work that reads before it writes cannot be a chain, and every application wrote the same loop for it.

| Option | Trouble |
| --- | --- |
| Run the action again | What the rollback kept runs twice |
| Send the lost commands again | Their replies may differ now, and the application has acted on the old ones |
| Run it again, and answer what was kept from a log | Chosen. The action must be deterministic, which the log checks |

C has a begin and an end in place of a callback, since an exception of C++ or C# must not cross the library.

The old examples paid the payer back if the payee's key had the wrong type or would overflow. A debit of 0 keeps the first. An overflow now needs repair.

## Checks

| Check | Result |
| --- | --- |
| `sim --chains`, 550 seeds in each mode, 133,719 chains whole | No wrong answer. In one seed a copy was left behind as too slow, and the cluster was not healthy within 10 s. It looks like [E65](bug-E65-story-draws-limits-that-no-copy-can-meet.md), and was not traced |
| Twenty planted bugs | Nineteen are caught, all but one within 101 seeds and that one in 846. A pay-back with no dependency took e20c5aa 2,940 seeds. Two searches here ran out of time first, so a test of the worker alone catches it |
| Each of the six examples' trades, killed a hundred times (`KILLS=100`, the scenario `killed`) | No gold lost |
| The C++ scenario of a trade through an outage | Once, on a machine ten times overloaded, it had no answer in 60 s. In 344 further runs it always had one. The cause is unknown |

Reading for that found another fault of e20c5aa's: each chain that was put off could postpone a probe that was due.

**A rough rate.** The machine was ten times overloaded, so this says only that the two are alike. With 16 shards, 4 workers and 40,000 sessions, a development build served 26,000 chains a second on 1.2 cores, and e20c5aa's release 24,500 on 0.9.
The target is timed with the first command of [154](154-half-a-million-chains.md).

## An independent check

| Tried, on real processes | Result |
| --- | --- |
| 12,000 trades on every port and with tokens, through 32 kills and pauses in both modes, and 27 clean stops | The gold added up, and each answer matched what stood |
| Three backups under that load, restored from six shards to five | The same. One had three unfinished chains |
| A disk filled three times, once with its worker killed | Chains waited, and then all ended whole |
| 184 cancelled actions in asyncio, and 18 odd commands as steps | No fault |
| A hash's field that expires between its debit and the pay-back | **It came back for ever.** A pay-back knew only the key's deadline. It now has the field's too, which costs each `HDEBIT` one more lookup |
| 480 large chains from five workers into a sixth with 32 MiB | It reached 38 MiB. Four chains kept their debits and had a failed step, as the manual allows for the half that added 3 MiB of zeros |

**Repair.** A credit that overflows is among the replies, and the libraries raise it. A failed pay-back is only counted and logged: its caller sees the condition's error. The contract now says so.

**The C++ scenario.** With random pauses of its processes, its last read failed in 47 of 289 runs. A trade that is refused leaves nothing to wait for, so that read gave the dead worker 500 ms to return.
It now waits for its shard, and failed in none of 246. The hang showed in none of the 535, and reading the client and the drivers found no cause.

**A pay-back with no dependency.** A story that stalls a disk and then cuts its power, six times, caught it in none of 80 seeds. It seems to need three conditions, and the failed one must hold when it runs again.

**The tests that changed.**

- Those of a lost credit and of an interrupted trade are as strict as before. The old form of the first lives on as a test of actions.
- A trade between two full shards once waited after its debit. It is now refused before it, and that is tested in its place.
- The test of an overflow asks for less, since the contract promises less: the payer was paid back, and now is not.
- The test in which a chain outlives its whole cluster lost its lease of 60 s. It was wrong: such a restart waits out one lease (4.9 s for 4 s, and 9.5 s for 8 s), which was all the time that it had. Its assertions are unchanged.
