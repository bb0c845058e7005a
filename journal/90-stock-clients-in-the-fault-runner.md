# Stock clients in the fault runner

## The problem

Every check of 13c9553 passed, and yet redis-py ran one `DEBIT` eleven times ([79](79-a-halted-connection.md), [75](75-a-repeated-do.md)). Our checks spoke the
raw protocol, and so never did what real libraries do by default: reconnect, and send again.

Recording what the application sees is not enough. The contract lets such a client run a command twice, and start a new session unseen, *after its connection
really broke*. An application cannot tell when that happened, so its history alone would have to excuse everything.

## Options

All but the last were only argued.

| Option | Why not |
| --- | --- |
| Skip the keys of any command that may have been sent twice | The application cannot know which. And these are the keys most worth checking |
| Let the checker apply an operation up to as many times as it was sent | A key's search has 32 places, and a wallet counts a write up to three. redis-py sends up to eleven times. It would also hide the cluster's own repeats |
| Hook each library's reconnection events | The library is no longer as shipped, and each needs its own code |
| **A recording proxy between the client and the gateways** | Chosen |

## The choice

The proxy acts as a load balancer, and writes a log for each TCP connection. When the library sends a command again, the proxy puts a *new* operation of the same
form in its place. So every attempt is an operation that may run once, each connection is a session, and no rule of the checker is loosened. Token commands pass unchanged, since
a repeat of one must be harmless, and their history is the application's. The application also objects if a library hands it anything but the gateway's last reply.

One new rule says when a client may send again. A connection may end only if the proxy cut it, or if an *outage* came since it last worked. An outage is a fault that stops a
gateway or comes between it and the clients. A dead worker, a frozen disk or a node cut off from the cluster is not one. Ordinary faults would not do here: they come about
every two seconds and each excuses five more, which is the whole run.

The proxy cuts each connection every few seconds: after a command has run, or before it is delivered, which it then is up to 2 s late.

The checker allows a repeated `DO` one of [its three exceptions](../docs/clients.md#a-repeated-do): if it is the first operation that a rollback took, and an earlier attempt
had no reply, it may run after all. The other two need 30 s or `OOM`, which the runner does not bring about.

## That it can fail

The runner and checker were built into the source of 13c9553, without the fast and durable ports, and run four times on 8 shards, 2 nodes and 4 workers at 5,000 operations a second.
Two runs of 60 s had `--faults cut,long-stall,kill-worker,quorum,disk-full,pause-worker,gateway`, and two of 90 s had `--faults long-stall,cut`. All four failed.

| Bug of 13c9553 | Seeds | What the checker said |
| --- | --- | --- |
| The gateway closes after an error | 1, 3, 4 | "a client sent commands again, with no outage to excuse it", or "a connection was lost", with "the Gateway closed it" |
| redis-py gives up before the gateway answers | 4 | The same, with "the Client closed it". In the other cases the gateway won the race between the two 5 s timers |
| A repeated `DO` runs twice | 1 | "a write was applied more than once" |
| A repeated `DO` that ran gets `TRYAGAIN` | 3 | "an operation that got TRYAGAIN ran" |

## Wrong guesses

- The first run on the new code showed ioredis giving wrong balances. JavaScript rounds integers past 2^53, as it would with Redis, and our wallets reach 2^55. The application now
  allows for that, and the checker gets the gateway's exact reply.
- It also showed ioredis stuck for good after a node lost power. That was the proxy. ioredis has no timeout and relies on TCP keepalives, which ended at the proxy. It now sends its own.

## Where it stops

An outage on any node excuses a break on every node. The libraries are called through their generic commands, with no `MULTI` and no TLS. With `--cluster`, only the session port is used.
