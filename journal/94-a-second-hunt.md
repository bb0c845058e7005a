# 94. A second hunt for requests that hurt other clients

**Method.** Someone who wrote none of the first fixes attacked local clusters of debug builds, starting at 1cb256f. Beside each attack two
*bystanders* sent `INCR`s to the same shard, on the session port and the durable port. We recorded their errors and longest wait, rollbacks, restarts,
peak resident memory and disk. Each figure is from one run on 32 cores with a load average of 50 to 260, so times show only the scale.

## What broke

| Attack | Before | After |
| --- | --- | --- |
| 400 `COPY`s of 1 MB, on a sound disk of 10 MB/s | **two rollbacks**, and 1,436 MiB in the worker | none, and 578 MiB |
| The same with two copies | **one rollback** | none |
| One `KEYS` or `FLUSHALL` with an argument of 30 MB, on the fast port, 128 shards | **12.5 GiB** in the gateway; bystanders waited 17 s | an error, and 138 MiB |
| 128 pipelined token `SET`s of 30 MB | 2.6 GiB in the gateway; bystanders got `INDOUBT` | 233 MiB; they waited 0.7 s, with no error |
| 2,000 pipelined token `SSCAN`s that are too much work | bystanders waited 2.95 s | 0.5 s |
| 3,000 `RETRY`s at the memory limit | bystanders got `TRYAGAIN`, and a read waited 2.6 s | 0.03 s |
| 5,000 connections that give no password, with 4,096 descriptors | `max number of clients reached` for everyone | the client is served |
| 3,000 pipelined `COPY`s of 3 MB on the fast port | 2,818 got `TRYAGAIN` or `INDOUBT`, with no fault | all ran |

**A burst on a slow disk.** A shard may be a second ahead of its commits, and in a second a worker can write ten seconds' worth of log. The last shard in the
disk's queue then persists nothing for over `--evict-stalled-ms`. We slowed the disk by delaying `pwrite`, in a preloaded library. Our first attempt fed it
1 MB values from Python, too slowly to show anything; `COPY` needs no network.

- *Count any progress of the disk as every shard's* (argued). It would hide one shard that cannot reach its copies, and a disk that trickles.
- *Only bound the bytes.* No bound suits both a fast disk and a slow one, and many short writes must not be held to it.
- *Both bound long writes, and allow time for the bytes that wait.* Chosen. We first allowed a second for each 4 MiB. With two copies each disk takes three
  workers' logs, and it still rolled back, so it is now 2 MiB. The price is that a disk which really stops during a burst is evicted later: by about a minute
  for a backlog of 128 MiB, and by more after a burst of short writes, which only `--max-loss-ms` bounds.

Bystanders still get `TRYAGAIN` while such a disk catches up, and with two copies the coordinator wrongly calls some lagging copies failed.

**`Busy` meant two things.** It said both "this shard takes nothing" and "this request must wait", and the client paused the whole lane for either. Refused
requests also kept the lane's 1,024 slots. Now the second is `Deferred`, and such a request waits outside the lane. Long requests still share one queue,
so an honest one can time out behind a crowd.

**One large write filled its shard's bound** on uncommitted bytes, and its client's next write took the room that each commit made. Bounding the gateway's memory
(3da94ef) did not help: bystanders still got `TRYAGAIN`. Short requests now have an eighth of the bound to themselves behind such a write.

**Memory that nobody counted.** A cluster-wide command was copied for every shard before any bound was looked at. A request outlives its connection, so a bound
for each connection is escaped by hanging up; the gateway now stops reading large commands instead, since dropping a connection makes a stock client send again.
Native clients' buffers in a worker now share one bound too. That one was found by reading, and is tested only between two hubs.

## What held

- The first check's cases: the pattern of 500,000 `a`s, unions of 5M, one-shot `GETDEL`s and 150,000 sessions, the transaction of `SETRANGE`s on each port,
  a list with a 20 KB name, and 5,000 idle connections to the workers' and the coordinator's ports. The supervisor's port took 5,000 too.
- A worker killed three times while the other copied sorted sets of 200,000 on 16 shards, with a second between checkpoints: one rollback each time.
- 1,000 keys with names of 4 MB on one shard, so that its table split: a wait of 0.9 s, and no rollback.
- 2M keys that expire at once. `RANDOMKEY` and `KEYS` may get "too much work" meanwhile.
- 60 MB written and deleted on each of 128 shards, with etcd and two copies, and then every worker and coordinator killed. The workers came back at 32 MiB.
  Before the kill one reached 569 MiB under `--max-memory 128MiB`, since uncommitted work is outside that limit.
- Five minutes of each of the six fuzzers, 5.7M inputs in all, before these changes. The gateway's already chooses among the three ports.

## What is left

Nothing shares a gateway's thread or its link to a worker fairly. These cost no rollback and no restart:

- 200 connections that each ask for 120 MB and read nothing gave each bystander one `INDOUBT`.
- Clients that send 50 MB and hang up made them wait 2.3 s, and took the gateway to 915 MiB.
- Twenty connections of 5,000 token commands of 0.1 ms each made them wait 3 s, and gave one an `INDOUBT`.
- Printing 2M scores held them up for 0.9 s.

A pipeline that has outlasted its timeout goes on only while each step takes under a quarter of it. Of 300 `COPY`s of 30 MB, 276 still failed.

One-shot `GETDEL`s can still fill a cluster for a session's TTL, as [entry 73](73-what-receipts-take.md) says.
