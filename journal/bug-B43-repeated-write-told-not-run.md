# B43. A write that a library repeated unseen was told that it had not run

**Found by** an independent check of the clients, on real processes. 253b789 does it too.

**How it showed.** Twenty default redis-py clients wrote while their gateway and worker were killed. The gateway came back at once, and the shard took over 3 s to load.
Each write in flight got `TRYAGAIN`, and was in the committed data. That happened on the durable and session ports.

**Cause.** The first attempt had run. The library sent it again on a new connection, where it reached no shard, and the gateway spoke only for that attempt.
[B27](bug-B27-repeated-exec-told-not-run.md), [B32](bug-B32-repeated-plain-exec-told-not-run.md) and [B34](bug-B34-halted-write-had-run.md) had covered only a lone `EXEC` and what follows it.

**Fix.** A repeat is the first thing that a new connection sends. So in a library's first pipeline, a write gets `INDOUBT` in place of `TRYAGAIN`, and of the `HALTED` that follows a `TRYAGAIN` or `INDOUBT` (`gateway/repeat.rs`).
That covers transactions, split and cluster-wide writes, a gateway with no view, and writes that are shed or refused for lateness. Later commands keep their exact errors. So do connections that name no library, or send `SESSION BEGIN`.

The first pipeline has ended when more comes after all was answered, if the last piece was under 1 KiB or the connection has been idle for the timeout.
[B50](bug-B50-repeat-with-a-short-first-piece.md) and [E62](bug-E62-long-writes-never-hear-halted.md) have since changed both conditions. On the fast and durable ports it also lasts at least a second, since ioredis repeats each command in a write of its own.

**Tests.** Those in `crates/server/tests/gateway/repeat.rs`. Three were seen to fail before the fix, and another checks that exact errors stay.
Three older tests required `TRYAGAIN` or `HALTED` for a write in a library's first pipeline. They now have a read answered first, and require the same errors.
The independent check's script then found no wrong answer in one run on each port. Of the writes that got `INDOUBT`, 20 of 20 and 19 of 40 were in the data.

**Cost.** A new write in a first pipeline is called doubtful too. So is every write of a connection that never has all its commands answered, or never sends under 1 KiB and never rests.
On the session port, a read that travels with such a write shares its `INDOUBT`.

**What was not chosen.** Doubting every write of a library would take `TRYAGAIN` and `HALTED` from all stock clients. Changing only an error's words would leave its code false.

**What is left.** `OOM` is the open bug [B44](bug-B44-repeated-write-gets-oom.md). A repeat that pauses between two short writes, until the first is answered, looks like new work. That is [B51](bug-B51-repeat-with-a-pause.md).

So would a repeat on a pooled connection that has already been used. go-redis sends those, which is [B53](bug-B53-go-redis-repeats-on-a-pooled-connection.md). By their source, the three clients that we test send none. Blocking and asyncio redis-py keep the connection's object for the whole call, and open a new socket for it before they try again.
ioredis has one connection, and repeats on its replacement before it sends any new command. node-redis repeats nothing. An application that retries by itself has seen the first error, and knows that the write is in doubt.
