# The outside check, for the promises added since 13c9553

The [outside check](40-outside-check.md) knew six promises and one port. Since then the contract has gained the fast and durable ports, shared
connections, a repeated `DO`, workers that die without loss, and refusals of old stores and wrong disks. Their authors had tested them, but nobody
had held real processes to the documents alone. This was written from the documents, and the Rust source was read only to trace the two failures below.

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
- One run of `relays` said that a process outlived `up`. See below.
