# 1033. GLIDE with an old list of the slots

Only `MOVED` and a timer of a minute make GLIDE list the slots.

## It scatters a batch (B639)

| Option | Batches of 40 that left an earlier value |
| --- | --- |
| Forward them, as before | About 20 |
| `MOVED` for pipelined commands too | 1. The new owner runs its part of the first batch before the rest is sent again |
| That, and a drained worker keeps the connection and redirects | 0. Chosen |

We guessed that `MOVED` would be enough. To refuse the strays instead would fail batches whose order does not matter, and one must still get `MOVED`, and so run late.
`drain` could wait until GLIDE has left, but every drain would then take up to a minute more for the sake of an idle client.

## It lacks the oldest master (B122)

[721](721-three-wrong-answers-that-are-limits.md#b122) argued that a junior must answer before the oldest is asked, since a client may ask one master at a time. GLIDE does not: it asks them all at once.

| Option | Outcome |
| --- | --- |
| Refuse a host that has not listed the slots in this oldest master's time | Argued. It also refuses the case's second client, whose list is whole |
| Spare a host that has lately asked the oldest | Argued. The case's first client asks just after its neighbour, and is spared |
| Pair each question with one at the oldest, once for each junior | Chosen, together with the first. The old list got 0 of 100 keys, and now gets an error. The whole one gets 100 |

The first shard's owner pairs them, in memory. That costs a round trip on a connection's first such command, and only once every master has restarted.
A scan asks one master at a time, so it can get the error until GLIDE's next periodic check.

### What is left

- ioredis and the others. They may ask one master at a time, and have no timer. So after any rolling restart their sound clients would get the error for good.
- A client whose neighbour on its host has listed the slots under this oldest master.
- Subscriptions to expiries, and calls that straddle the oldest master's death.
