# Trying to break the cluster ports, mirrors and wide hashes

Someone who wrote none of them tried these on real processes, on a starved machine. No data was lost and no answer was wrong.
Both bugs come from one change: a gateway's code now runs on a worker's thread, where a turn must be short.

| Tried | Result |
| --- | --- |
| Pipelines of commands that take 0.2 ms each, on a worker's port | [E96](bug-E96-direct-rounds-renew-the-budget.md). Commands of 35 ms did not show it, since one round then spends the budget and the rest go the usual way |
| Bursts of messages for thousands of subscribers on a worker's port | [E97](bug-E97-burst-of-messages-kills-a-worker.md). It needs one commit to hold the whole burst |
| There too: malformed input, 3,000 idle connections, 3,000 TLS handshakes at once, clients that never read, a million arguments | The worker lived, and others waited 0.25 s at most |
| There too: a transaction of a million commands, thirty scripts of 1 MiB, 100,000 patterns | The worker lived, but others waited 1 to 3 s. Starvation was not told apart from work here |
| 11,594 commands in pipelines that mix short and long replies, `MULTI`, `WATCH`, scripts and `BLPOP` | The same replies as Redis |
| Tokens and logs of 496776a, repeated and retried on every port through the upgrade, kills, drains and restarts, with mirrors and without | Each write ran once, and each repeat gave its first reply or a permitted error |
| Direct writes that a partition takes, a clean stop under pipelines, the memory limit | `WAITAOF` told the loss, every write that ran was answered, and `OOM` came in time |
| Python's three ways to call, with workers' replies dropped, ports reset, kills and a drain | Every counter was right, and no call took over 1.5 s |
| While a paused machine's shards are held: a blackout, an emptied disk, a new leader, a second loss, a backup, a drain, a clean stop, a successor. The setting turned off and on | No violation in two runs of the outside check's clients, with 21 such faults. The pause was timed so that shards should be held, which was not confirmed each time |
| Writes of up to 60 MiB with mirrors, and the owner cut off just after a large one | Nothing was lost |
| 28,000 random commands on hashes of up to 900 fields, with kills and restarts | The same replies as Valkey |
| Rollbacks of 200 changes to hashes near 255 and 512 fields | Each hash was as before |

Not tried: TypeScript's routing, and the speed of paced blocks.
