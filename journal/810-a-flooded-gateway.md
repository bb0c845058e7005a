# 810. A gateway that holds under a flood

## The problem

Ten thousand connections that pipelined `SET`s without limit took a gateway from 1.2M results a second to a few thousand, and the rest got `INDOUBT`.

Every bound was on one connection, or on bytes beyond each connection's allowance. So each connection started a read's worth, and millions of commands were at the workers. They timed out together.
A connection that has timed out is taken to be in an outage. It is read far ahead and its excess is refused, which then took all of the thread's time.

## The design

`thread/fair_queue.rs` keeps a window of 16,384 commands at the workers. Past that, connections queue for shares, by self-clocked fair queueing, and are read one share ahead.

The gate is on *starting*, and reading follows from it. A gate on reading alone would be simpler. But the rules for silence, stops and hang-ups all judge by what has been read,
and would take a connection that waits in the kernel for one that has paused. With a whole command in its input, a queued connection is known to be owed a reply.

A depth for each connection (the rate times a second, divided among them) would need no queue. It was not built: it leaves a second's work at the workers, in front of every light client, and batches of two or three commands.

## What failed

The figures are from `crates/gateway/tests/gateway/flood.rs`, whose worker runs 50,000 commands a second in simulated time: `cargo test -p tidemark-gateway flood`.

| Build | What happened |
| --- | --- |
| Commands leave the window after 100 ms, so that a dead shard cannot hold it shut | That admits 160,000 a second whatever the cluster does. 1,000 connections got 24.7M errors in 15 s, and a light client waited for 149,000 commands |
| They leave if their connection's oldest command has no server, or once the window has been shut for a while | 48,889 a second against a peak of 49,799, from 43 to 51 for each connection, and no error. Kept |
| A connection must queue only if the *others* fill the window | One connection ran to its own bound while all others queued. It now counts too, unless it is alone |
| Only queued connections are spared reading far ahead | With values of 20 kB and a stall every 3 s: 116,271 errors. Connections that waited for their own commands were read ahead, and shed |
| All are spared, in a flood, unless they are backlogged, blocked or have timed out | 132 errors |
| And shares go by what has finished, not by what has started | 882. Kept all the same, since a stall then shrinks the shares |
| And a command's time starts again whenever an earlier one is answered | 5,460. A wrong guess, and removed |
| A KiB counts as a command, in place of 4 KiB | None. The window had been 64 MiB, which took 0.75 s to drain, and a lane's batches wait for each other |
| A place in the queue goes by bytes | Nine connections that queued while shares were large waited for 6 s once they were small, and had 2,908 writes refused. It now goes by the part of a share, and all that want half or more keep their order |

On real processes, on a machine that others kept busy, the first build that landed (a88f1737) still gave `INDOUBT` on the durable port when the rate fell.
So a command's time now starts again when it gets its share, and a share that is late is cut down.

## A pause in a flood

After a gap, each connection is read to its end, in search of a hang-up. With 10,000 that have no end, each poll outlasted the lease and was a new gap. One pause of a second left no result at all, and 20 GB.

A crowded thread now reads nobody out. It refuses the writes that it has read, as one that is short of memory already did, and the refusal draws a reset from a client that has gone.
Reads stay bounded in each poll, and the driver says when it has been to every socket. A worker's own port bounded them before, and could take a socket that it had not reached for a silent one.
With the same pause the flood was back to no errors within 6 s, in 760 MB.

Someone who did not write it then flooded three ports with counters and transactions, paused the gateway for 1.6 s, and had clients hang up meanwhile. In six runs no write was repeated, reordered or overwritten.
But with 5,000 connections on the durable port, a debug build on a machine with a load of 100 gave 1.7M `INDOUBT` and 190,000 results in the next 10 s. Another such run was clean after 16 s. The cause was not found.

## Measured

`a_flooded_gateway_collapses.py`, on six cores of a machine whose load was 50 to 120. No quiet machine was free, so the share of the peak is uncertain. Thousands of results a second:

| Build | 20 connections | 10,000 | 20 again | `INDOUBT` |
| --- | --- | --- | --- | --- |
| a88f1737 | 987 | 606 | 886 | None |
| fac8c06e | 486, 373 | 212, 138 | 350, 642 | 3.6 and 10.3 |
| e57b8ebf | 545, 386 | 300, 369 | 297, 503 | None |
| The same, as the load fell to 40 | 975, 749, 1,106 | 843, 518, 939 | 902, 1,221, 1,090 | None |

**The target of 80% held in three runs of five.** They had 71, 83, 90, 53 and 86% of the mean of the rates around them. In the last run in which it was counted, servers took 16% more processor time
for each command than with 20 connections, since a share makes batches of only a few commands on 24 shards.

A copy of that script, changed to count each connection's results, gave these for e57b8ebf. The generator is one Python thread, and was often itself short of time.

| 10,000 connections | Share of the rate with 20 | Least, median and most for a connection | The gateway's peak memory |
| --- | --- | --- | --- |
| Fast port | 81% | 418, 712, 903 | 815 MB |
| Durable port | 67%, 74% | 414, 564, 742 | 780 to 880 MB |
| Reads with tokens | 75%, 39% | Within a factor of 1.9 | 770 to 900 MB |
| Session port | 144% | 98, 105, 113 | **2.6 GB.** Each has one request in flight, so they never fill the window, and are read ahead as before |
| Durable port, named redis-py | **0.5%** | | **6 GB.** That is [D300](bug-D300-a-flood-from-named-libraries.md) |

## What it costs

- In a flood, a heavy connection hears something only every 1.5 s or so. Shorter rounds would mean shorter batches.
- A library that gives no name, or has no timeout for a whole write, is not read far ahead while it is paced. On the fast port only 512 connections of a thread are.
  Reading ahead for all of 10,000 that called themselves redis-py took 2.4 GB, and some were served once in six seconds.
- On the session and durable ports those libraries are always read, and their excess is refused after 2.5 s, as before. Otherwise they would send a pipeline twice.
- After a pause in a flood, each heavy connection has a share or two of writes refused with `INDOUBT`, though they did not run here.
- If a round takes over 4.5 s, a stock client may have given up, so its writes are refused with `INDOUBT`. That needs a cluster that cannot run one command for each connection in that time.
- One slow shard can fill the window, and so slow heavy connections that never use it. Light ones do not queue.

## E40 and E41 stay open

Neither comes from a flood. E40 is the choice, in an outage, between refusing early and letting a library's write time out and run twice. Reading less is the second of those.
E41 is replies that their clients never read, and that may be the only copies of what was popped. Pacing does not free them.

## Left to do

1. D300, the slow recovery from a pause on the durable port, and pacing the session port by its number of busy connections. Then time floods on a quiet machine.
2. A window for each shard, so that a slow one holds up only its own commands.
3. Reading a share only when it is granted would save most of the memory, and the cache misses on input that is a second old.
