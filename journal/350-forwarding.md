# Forward, and redirect only a client that asks

**The problem.** Eight bugs came from `MOVED`: A94, B74 to B79, and E122. A client resends a redirected command alone, on another connection. That parts it from its
`MULTI CHAIN`, its `WATCH`, its wait, and the commands behind it.

| Option | Result |
| --- | --- |
| `ASK` behind a redirection ([230](230-one-hop.md)) | Crashed ioredis |
| Redirect the rest of the pipeline, and guess its end from pauses ([310](310-order-without-ask.md)) | Five constants, and a pause of 0.5 s still reordered it. It did nothing for brackets, watches or waits |
| Forward | Chosen. A started command already followed its shard, so this is mostly a deletion |

`cluster/admission.rs` now decides for every path, the direct one included. Our libraries and the load generator send `TIDEMARK REDIRECT`. They have one command for
each session in flight, so a redirection parts nothing of theirs.

**What it broke.** `MOVED` was also how clients learnt of new workers, and left old ones. So [one master](351-the-senior-master.md) answers for the whole cluster, and a
drained worker closes its connections:

1. It goes on for 5 s, if it has clients, so that one which is asking every master can finish.
2. It turns new connections away, and ends the others as a clean stop does, but never within a watch or a transaction. One that has sent nothing yet has its first commands answered.
3. It closes its ports once they have gone, or 20 s after its last shard left. `drain` waits for that by connecting, which needs no new message.

**A wrong guess.** We took a closed port to be harmless. B74's case still made 500 gold, because redis-py drops `target_nodes` when it retries a pipeline.
[That entry](bug-B74-redirected-chain-runs-credit-without-debit.md) has the fix.

**Costs.** After a move a stock client has a second hop, as on a gateway's own ports, until it lists the slots again. redis-py and ioredis do that only when a connection
fails. The hop was not timed. A drain takes 5 s longer if the node has cluster clients, and up to 20 s if one keeps a watch.
