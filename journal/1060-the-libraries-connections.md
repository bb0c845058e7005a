# 1060. The libraries' connections, under forks, TLS and slow links

Options without a figure were argued, and not built.

## A child's copy of a socket (A810)

| Option | Outcome |
| --- | --- |
| `shutdown` in the parent | Kept, but a parent that is killed calls nothing |
| Close the connections in the child | That takes them out of the event loop's poll set, which the parent shares |
| Close only the descriptors | The child's objects would later close those numbers again, when they are something else's |
| `dup2` an unconnected socket over each | Chosen |

redis-py shows its socket only once it is connected. So a set-up during which the process forked is repeated, up to three times.

## A TLS context for each connection (D811)

| Option | Outcome |
| --- | --- |
| Require a redis-py that shares them | Breaks applications that are held to 6 or 7 |
| One context for the client's life | A renewed authority would never be read |
| One for 2 s | Chosen. 50 blocking pops make one, and 600 asyncio pops take 7 s where they never ended |

A stall of the event loop still counts against a server. That costs a retry, and the limit on set-ups keeps the library from causing such stalls itself.

## What counts as motion (E812)

Any byte that comes does. A byte that leaves may not: a dead server's socket takes megabytes, so a trickle of new requests would keep it alive for minutes.
asyncio writes in pieces, and counts only those of the oldest request. ioredis writes a command whole, so TypeScript counts only bytes that had to wait for room.
It reads that from the socket's handle, as Node's own timeout does. Node's timeout itself would not do, since every write restarts it.

## A shard that is down (D890)

The first version asked which shards are down only after a silence. 7% of TypeScript's sound reads were still late, since a connection that is full of dead calls
has a steady flow of late refusals, so the answer went stale. Asking whenever the oldest request is old left none.
