# 230. One hop for Redis clients

## The problem

A command through a gateway crosses the network twice, and shares a connection with commands for every other worker. Tokens peaked at 2.3M to 4.3M a second, and stock cluster clients could not connect.

## The choice

Each worker's event loop hosts the gateway's state machine, and that gateway's client reaches the worker through a link in memory. So passwords, users, limits, deadlines, chains, scripts, blocking
commands and messages came along unchanged. A command that has started follows its shard over the client's ordinary links. No gateway is made until a client comes, so the native path pays nothing.
[231](231-the-short-way.md) is about its speed.

## Which ports

Each worker needs two more addresses, and every process must be able to work them out from the view.

| Option | Why not |
| --- | --- |
| The ports after the workers' own, up to `P+10+3W` | Tried first. It collided with nodes and clusters that were set up 20 or 30 ports apart |
| Telling the protocols apart on the worker's own port | It gives one address, and the fast and durable ports need two |
| Ports chosen by the kernel, kept in the view | No firewall could allow them, and they would change at each restart |
| **The worker's port plus 330, and plus 660** | Chosen. Ranges that were apart stay apart, and all lie below `P+1000` |

It costs a limit of 330 workers on a node, where there was 990. Two clusters about 330 or 660 ports apart now collide, and the second refuses to start. The tests' ranges of ports had to change for that reason.

## A pipeline's order

`MOVED` is given only before a command starts, and replies leave in order. So the one danger is a shard that *arrives* between two commands of a pipeline: the first is redirected and the second runs.

| Option | Verdict |
| --- | --- |
| Confirm the view before each `MOVED` | A trip to the leader for each, and the shard can still arrive just after |
| Go on answering `MOVED`, with the worker's own address | Nothing tells a resend from the rest of the pipeline, so the client loops |
| The same, until the connection has been quiet for 20 ms | One retransmitted packet defeats it |
| Close the connection | Stock clients then repeat writes |
| **Answer `ASK` with the worker's own address** | Chosen. `ASKING` proves that the client has read the replies, and every cluster client sends it |

A connection forgets a redirection after 10 s, once all is answered, so that a client which knows only `MOVED` is not held up for ever.
The outside checker reordered 3 of about 900 pipelines with a client that resends all its redirected commands at once, as go-redis does. No server can prevent that, and the contract now says so.

While nobody serves a shard, its commands wait where they are. Redirecting them at once could send the client to a worker that has not heard of the move, and back again.

## Commands that go to every master

Clients add up `DBSIZE`, so each worker answers for its own shards. But a shard can move from a worker that has yet to be asked to one that has been. Redis misses those keys. Here the balancer moves shards
by itself, so a flush also covers the shards that left in the last 5 s, and a scan those of the last ten minutes. A scan may repeat keys anyway. A worker that restarts forgets which it had.
Flushing the whole cluster at each worker would have been simpler, but would surprise someone who flushes one.

## Floods

A worker must go on sealing and renewing its lease. So one turn reads about 256 KiB from clients, takes eight steps of TLS handshakes, and starts about 2,048 commands the usual way. Clients get a quarter of its descriptors.
Each worker has a gateway thread's budget of memory, which `max_memory` does not count.

## How it was checked

`sim --cluster-clients` hosts a gateway in every worker, and puts plain and token players behind a cluster library that forgets slots and cuts pipelines into pieces. 880 seeds were clean, in both modes and
with chains, scripts and mirrors. About one in nine reached `ASK`. A hundred random seeds did not catch the planted bug that leaves `ASK` out, since that needs two commands on one key, so a story does.
The simulated gateway does not stop cleanly with its worker, and no simulated cluster client blocks or subscribes. Only tests on real processes cover those.
