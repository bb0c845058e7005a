# 311. One large request, and a worker's other clients

[274](274-breaking-cluster-ports-and-mirrors.md) saw other clients wait 1 to 3 s at a worker's port, and could not tell work from starvation. Here a bystander sent a `GET` each millisecond, at top priority.
The table has its longest wait in ms, from one run of an optimised debug build. Each agrees with the server thread's own processor time. The subscribers read nothing.

| Request | Before | Now | Valkey 9.1 |
| --- | --- | --- | --- |
| A message of 1 MiB for 3,000 subscribers | 2,804 | 158 | 1,477 |
| 200 KiB for 3,000 | 190 | 12 | 115 |
| 16 MiB for 100 | 1,510 | 246 | 37 |
| A transaction of a million `INCR`s | 409 | 420 | 436 |
| One of a million `SET`s, which we undo as too much work | 480 | 457 | 1,302 |

**Messages.** [E97](bug-E97-burst-of-messages-kills-a-worker.md) spread a burst over turns, but still copied each message to all its subscribers at once. The same budget now stops within a message.
The place is kept as a subscription's id, since a connection may leave, and its id be used again, between turns. Sharing one buffer among the subscribers would save the copies too.
It was not built, because every connection's output would become a list. What is left of the wait was not profiled.

**Transactions** are unchanged. One is a single step of its shard, so its worker can do nothing else meanwhile, and the limit on a request's work already ends it within half a second.
The rest of the 1 to 3 s was starvation: at ordinary priority on the busy machine, the waits were 1.3 and 1.8 s for 0.5 and 0.6 s of processor time. The manual's table of limits now says that others wait.
