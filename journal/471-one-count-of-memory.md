# 471. One count of a worker's memory

**Problem.** The limit was looked at only after 64 KiB of work, and only in commands marked as growing. Watches, subscriptions and the shards' copies of scripts were outside it: D158, E153 to E157.
Where it was strict, it kept a full queue from being emptied (D157).

## The count

`worker/src/memory.rs` adds up the shards and the subscriptions. The store checks its part after every command.

| Part | Options | Choice |
| --- | --- | --- |
| Watches | Have the gateway send each `UNWATCH`; count them as data; let them take only what is free | The last. A gateway that dies sends nothing, and counted as data they would give writers `OOM` for ten minutes |
| Scripts | Share one copy in a worker; divide the room among its shards | Divide it. Each shard logs its own copy anyway, and many short scripts would share nothing. The share does not depend on how many shards have the script already, so a load does not fail halfway |
| `XREADGROUP` | Refuse it past the slack; give fewer entries | Give fewer. A consumer with no `COUNT` would otherwise be refused for ever |

## Draining

Judging a script by its net growth lets BullMQ finish a job. It does not let it take one, which moves an id, sets a lock and adds an event.
So a script whose first change takes something may also use the 2 MiB of slack. A producer's script begins by adding, and gets `OOM` as before. Redis has much the same rule, with no bound.

The first version let every script run to its end before judging it. The table's test then showed that an undo does not shrink a table again, so refused scripts could have crept past the limit.
A script that adds first is now stopped at once unless a MiB of slack is left.

A takeover can leave a worker far past its limit, with no slack at all. Its slack then begins where it stands, and follows it down.

**Left as it is.** A plain `LMOVE`, and a transaction with a growing command, get `OOM` at the limit, as in Redis.
