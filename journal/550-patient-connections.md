# 550. Job queues and broadcasters wait out an outage

**Problem.** After a cut of 8 s, BullMQ repeated its jobs ([B90](bug-B90-bullmq-repeats-jobs-after-outage.md)) and a socket.io server exited ([D123](bug-D123-socket-io-server-exits-in-outage.md)).
P244 says that both work unmodified. P34 says that a command is answered in about 3 s, and P38 that no connection is closed. We had argued that not all three can hold, but nobody had checked that.

## What the libraries do

We read ioredis 6.2.0, node-redis 6.4.0, BullMQ 6.9.0 and the adapter 8.3.0.

| The gateway | ioredis | node-redis | BullMQ | The adapter |
| --- | --- | --- | --- | --- |
| Gives any error, even `LOADING` | Rejects the call, since `reconnectOnError` is unset | Rejects it | Gives up finishing the job, unless the text has `ECONNREFUSED` or is `Connection is closed.` | Catches nothing from `publish`, so the process ends |
| Closes the connection | Sends all that is unanswered again, with the same bytes. It rejects the rest of a pipeline that was answered in part | Rejects all that is unanswered | Follows its library | Follows its library |
| Says `loading:1` in `INFO` | Waits, but asks only as it connects | Does not ask | | |
| Is silent | Waits without limit | The same. Its 5 s cover only the wait to be written | Waits. It reconnects only a `BZPOPMIN` that is a second late | Waits |

So the argument holds for the adapter: every reply but a false success ends its process. It had missed one way for BullMQ.

## Options

| Option | Verdict |
| --- | --- |
| Put `ECONNREFUSED` in the error | It keeps P34 for BullMQ's worker alone. But BullMQ tries again only after 15 s, and no longer renews its lock of 30 s, so a cut of some 20 s would still repeat the job. The text would also be false. Not built |
| Close the connection if nothing can have run | It breaks P38, and node-redis rejects. It also misses the usual case, a write that was in flight when the cut began |
| Close it, and recognise the repeat | Two equal broadcasts have the same bytes, and the repeat may go to another gateway |
| Be silent for eight timeouts | A longer cut shows the bug again |
| Be silent for every Node.js client in a numbered database | Ordinary programs would lose P34. Worse, one that sets ioredis's `socketTimeout` above our timeout, as the manual allows, would run writes twice |
| **Be silent for just those two programs** | Chosen |

Silence is safe, because the gateway's own client already repeats a request under a receipt until it knows the outcome. Only the deadline made it give up.

A connection becomes *patient* at its first script with a queue's `:meta` and `:events` keys, or its first channel like `prefix#/namespace#`. That covers any prefix and database, and old releases of ioredis, which give no name.
A connection that names another library never does: BullMQ for Python has the same keys, and redis-py sends writes again after 5 s.

Three things had rested on the deadline.

- A write of a client that has left must not run minutes later. So a hang-up gives the waiting commands the deadline that they would have had, counted from the last reply.
- A stop must end. It gives them one more timeout.
- A worker lets a deferred write pass when its deadline is near. A patient one counts as near once it has waited for 15 versions.

## Cost

P34 gives way for these connections, as it does for blocking commands, and so does P98's bound on silence. P38 and P244 hold. Blocking commands are unchanged.
If one of these two programs sets `socketTimeout`, ioredis now sends its commands again in an outage, and they may run twice.

An outage that outlasts BullMQ's lock still repeats the job, as with Redis. rq uses redis-py, so it still gets errors after 3 s.
