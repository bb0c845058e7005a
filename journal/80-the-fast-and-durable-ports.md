# The fast and durable ports, and many tokens on one connection

**The problem.** At 13c9553 a connection ran one request at a time, whatever it carried. A pipeline over random keys cost a round trip for each command,
and so did a connection that carried a thousand tokens. A stock pool had no safe way in at all: after a rollback, each of its connections that had lost
something said `ROLLBACK` for ever. The contract now gives such clients two ports with no session. This entry is about how the gateway serves them.

**What it saves.** 50 redis-py pipelines of 100 `SET`s, on 128 shards and four workers, with one gateway thread under `strace -c`. The machine was busy
with other work, so these are counts, and no rate has been measured yet.

| Port | The gateway's `sendto` calls for each pipeline |
| --- | --- |
| session | 107, 108 |
| fast | 5.2, 6.4 |
| durable | 5.5, 5.9 |

Five is the least there can be: one for each worker, and one for the client.

**Keeping a slot's order through a rollback.** These were argued, not measured.

- A session for each shard of each connection, run again from `kept + 1`. It needs no new rule. But a connection then keeps 128 sessions, which must all catch
  up at each rollback. And on the fast port a loss that was already answered stops the session, though nobody is to be told.
- No session at all. Then the native client sends a request in flight again by itself in the new world-line, *ahead of* an earlier command that the rollback
  took. That is the planted bug "resend a batch ahead of its turn", which the simulator catches.
- A session made up for each request, holding only the newest version that its lane has been answered in. The client then reports the request lost exactly when
  something before it is. Chosen. A lane is two indices, a flag and a version, and an idle connection has none.

The order is kept for each shard, and not each slot, so that neighbours share a request. A command that spans slots is split by shard for the same reason.

**Nothing for each command.** Commands' bytes go into one buffer, and their entries into one ring. Lanes are lists linked through that ring. A request's replies
stay in the buffer that they came in, and entries point into it. Only the first entry can be answered, and deadlines rise along the ring, so a connection has one timer
and asks the client to watch one version. The ring is scanned only after a rollback or a refusal. Commands that span shards do allocate, and so do tokens, as before.

I first meant to put replies in the same buffer as the commands. But they come out of order, so nothing behind the oldest entry could be freed.

**Mixing kinds.** A token's command and a plain one could have run together. They do not, since `SET k 1` followed by `SESSION DO t GET k` would surprise
anyone if it missed. The price is that a connection which alternates them is as slow as before.

**Timeouts.** Commands in one request time out together, but none may fail before its own time. So a request takes only commands that are due within a sixteenth
of the timeout, and waits for the last. Those queued behind a dead request fail at their own time without being sent. Time that a client spends not reading is not counted.

**My wrong guess was about memory.** I assumed that starting with short requests, as the session port does, would bound the replies. It bounds one request, and now there are
128. A redis-py pipeline of 400 `GET`s of 1 MiB, which the session port serves, passed the thread's 256 MiB and was dropped, on both new ports. Through tokens it was dropped
too, once small replies had opened the window. A stock client answers a drop by sending everything again.

| Option | Verdict |
| --- | --- |
| A small fixed window | Defeats the purpose: the durable port answers one window for each commit |
| A window from the size of recent replies | Kept, but the first large replies are always a surprise |
| The worker stops a request early | Still one large reply for each shard |
| Discard a read's reply when there is no room, and run it again in its turn | Chosen. All of those pipelines now finish |

A write's reply cannot be discarded, so that hole remains. The same reasoning showed that a stalled shard could get connections dropped for the size of their *commands*.
So when a thread's buffers are a quarter full, each connection is held to 64 commands or 16 KiB.

**What the simulator found.** Its new clients record plain commands as tiny sessions, so the old checker could judge them. The first 800 seeds showed two things.

- A real bug in the durable read, which [81](81-a-read-that-need-not-wait.md) describes.
- `TRYAGAIN` for a write that another client had seen. It had run, been rolled back, and then run out of time. That is within the contract, which says "has no effect" for
  these ports, and is more use than `INDOUBT`. The checker now allows it for plain commands, if a rollback could have happened meanwhile.

Later, one seed among some 4,000 timed out two token commands with no fault. Its one shard could hold 1,000 uncommitted bytes, its timeout was 500 ms, and the new clients offered
more than that shard took in a commit. A refused client gets one probe at each commit, and the trace showed newer requests of the same gateway overtaking those two for seven
commits. That unfairness is older than this work, and is not fixed. Runs with that timeout keep their old load, and the new clients play in all the others.
