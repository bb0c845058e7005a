# A library for Go

## The problem

Most game backends are written in Go, and we had no library for it. A trial of a stateless HTTP service also showed that a session is the wrong unit there: a token has one holder, and such a service holds nothing.

## The design

**Sessions** follow the TypeScript library rule for rule, so that the shared scenarios apply. All that are not about forks or C's queue pass, with and without mirrors, under the race detector.
Go does not connect through the C library, so the driver redirects to the proxy with `Options.Dial` and not with `redirect.c`.

**Calls with no session** are new. `ChainOnce` resends until it has an outcome, for at most half of the key's lifetime, since a later repeat would run again. `Do` never resends, and `DoIdempotent` always does.

- We did not give the library a table of which commands are reads. The caller says so, and a new command needs no release.
- `Do` asks each new connection for `SESSION INFO`, and refuses the session port. There one halt would fail every goroutine that shares the connection.
- Plain commands go through gateways. At a worker, `KEYS` and `DBSIZE` answer as if it were empty, so routing them needs a table too.
- There is no method for each command. `Do` with `Int`, `String` and `Map` covers them all in 60 lines.

**A connection** has one goroutine that writes all that has gathered, one that reads, and one that keeps every timeout, so no call needs a timer.
Calls keep to the first connection that owes at most 512 replies, none for over 50 ms.

## Figures

Release build of 4fe02941, 32 vCPUs (AMD EPYC), three runs of each in turn; the host withheld 0.1 to 0.8 s of processor time in each run. Three nodes, two copies, six workers, files in memory.
The Go process has `GOMAXPROCS=2`. Every reply or final count is checked. The target was to come within 20% of Valkey 9.1.

`go -C examples/go test ./inventory -run none -bench .`, in thousands of orders a second. Sellers are Zipf 1.1 over 10,000 players. On Valkey the same service sends one script through the same library,
so it has the same pipelining. We did not time it with go-redis.

| Callers | Tidemark | Valkey, saving nothing | Ratio of medians | Straight to the key's worker (561bb18c) |
| --- | --- | --- | --- | --- |
| 64 | 7.7, 8.4, 8.1 | 26.1, 27.5, 26.4 | **0.31** | 8.1, 8.1, 8.0 |
| 1,024 | 27.0, 28.4, 29.7 | 29.8, 32.0, 34.8 | 0.89 | 29.4, 28.5, 30.4 |
| 4,096 | 28.5, 29.5, 29.2 | 28.5, 29.8, 32.0 | 0.98 | 29.7, 27.4, 26.8 |
| 1,024, files on the disk, Valkey syncing always | 27.1, 27.5, 28.1 | 26.1, 30.2, 30.8 | 0.91 | |

The target holds when the service is busy, where an order takes 56 to 67 µs of it on either store. **It is missed with 64 callers:** each waits 7.6 ms for its order's commits, against 2.3 ms. No library can shorten that.

We guessed that sending a chain straight to its key's worker would save a hop's time. It saved nothing that we could measure, and at 1,024 callers p99 was 109 to 143 ms against 76 to 89. So it is removed.

`go -C clients/go test -run none -bench . -cpu 2`, in thousands of `INCR`s a second from 1,024 goroutines:

| Sessions | Sessions, `GatewaysOnly` | Fast port | Valkey |
| --- | --- | --- | --- |
| 431, 400, 503 | 253, 269, 279 | 429, 444, 486 | 432, 424, 448 |

We had also guessed, from the Python library, that `GatewaysOnly` would be cheaper. It is slower here. We did not find out whether the one gateway is the limit.

## Trying to make an order run twice

The example's fault test fails within seconds if the library changes the key when it resends. A longer trial, which is not kept, sent 175,000 orders three times each at once, over all five ports and with tokens.
Some had other steps, and some were abandoned after 0.5 ms. It ran through kills, pauses, drains, 41 rollbacks and full workers, and restored 12 backups and sent every order to those again.
No order ran twice or in part. It did not try a key that expires during an outage, or a lost disk.

## go-redis

Debian has only v5.2.9. We ran that, and v9.24.1 by hand, with their defaults. Chains, pipelines and `WATCH` worked on all five ports.

| After | v9.24.1 | v5.2.9 |
| --- | --- | --- |
| A stall, on the session port | `INDOUBT`, and that connection stays `HALTED` in its pool | Its own timeout of 3 s ends the connection, so it recovers |
| On the fast and durable ports | `INDOUBT`, and it recovers | The same |
| On the cluster ports, with the worker paused and a long lease | A timeout after 35 s. The write ran once | `INDOUBT` |
| A reply that is cut off, on a gateway's three ports | The command or pipeline runs twice | `EOF`, and it ran once |

With its name changed to redis-py's on the wire, v9.24.1 dropped the halted connection, recovered and repeated nothing. So `Dismissal::InvalidReply` would probably suit it. It is not set, since CI has no v9 to keep that true.

## What is left, in order of worth

1. Orders from few callers, which wait for a chain's commits.
2. Ending go-redis's halts, which [worked in a trial](943-go-redis-leaves-a-halt.md).
3. The module has no public path, so a user needs a `replace` line. It asks for Go 1.22, and has run only on 1.26.
4. A client keeps to one gateway, so copies of a service must order their URLs differently.
