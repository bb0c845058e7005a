# 236. Libraries that route, and a machine that is silent

**Problem.** Python and TypeScript sent every session through one preferred gateway. That cost a hop, and when that gateway's machine lost power, every session
waited out its 10 s timeout, whichever shards it used (E71).

## Routing

**Choice.** A route is only a shortcut for a command's first attempt. A reply ends the call. Silence or `INDOUBT` leads to the usual `RETRY`. Any other error is not believed,
and the command starts again at a gateway. So the rules of doubt and refusal did not change, and a wrong route, even to another cluster, costs only time.

| Option | Verdict |
| --- | --- |
| Wrap redis-py's `RedisCluster` and ioredis's `Cluster` | Not built. Both send commands again by themselves, and fail if the workers are out of reach |
| Ask the gateway's port plus 6 for the slots | Dropped. Behind a tunnel that is somebody else's port, and it would be sent the password. `TIDEMARK SLOTS` works on the port that was given |
| Connect to a worker when a command needs it | Dropped. Behind a firewall that drops packets, a call would wait once for each worker. A probe connects in the background |
| Follow `MOVED` to the worker that it names | Not needed. The slot is forgotten, a gateway takes the command, and the slots are listed again within a second or so |

Waits, renewals and `INFO` go to the worker of the session's last command. It has just answered, so it is seldom the silent one.

**What failed.** The first version listed the slots on the sessions' own connections. Three scenarios then failed. A listing that timed out took the connection with it, so the
next command was "not run" where it had been "in doubt", which was true but needless. Listings and pings now have a connection of their own.

## Silence

| Option | Verdict |
| --- | --- |
| A short timeout for the first attempt | Argued only. It cannot tell a silent machine from a slow commit or a blocking pop, and under overload every session would retry at once |
| TCP keepalives | Argued only. They take seconds at best, and a paused process still answers them |
| After 0.25 s with no reply, a `PING` on another connection, with 1 s to answer | Built |

A call gives a server up in this way only if it has an untried one to turn to, and the time to do so. With one gateway, that gateway still has its whole timeout.
Two scenarios hold every request to one node, under a timeout of ten minutes, and require the calls to end.

**What is left.** A call to the silent machine takes about 1.3 s longer, and then waits for the failover if its shard was there. `Client.run` returns when its slowest call has, so one such call holds up its batch.
A new session waits those 1.3 s once, if the preferred gateway is the silent one.

## Speed

One process and 16 workers, over loopback, by the part `python-and-typescript`. It is one run on a quiet EPYC, in calls a second. "By a gateway" is this library with routing off.

| Client | By a gateway | Straight to the workers |
| --- | --- | --- |
| Python, one session | 2,400 | 2,800 |
| Python, 500 sessions in `Client.run` | 17,300 | 27,300 |
| asyncio, 500 sessions | 15,900 | 13,700 |
| TypeScript, one session | 2,400 | 3,000 |
| TypeScript, 500 sessions | 57,800 | 31,100 |

A busy process pays for its route, since it has 16 small writes where it had one large. TypeScript made that worse by writing after each socket's replies. It now writes once for each turn of the event loop.
On a shared machine, three runs each, that took 500 sessions from 38,000 to 47,000 a second up to 55,000 to 75,000, and by a gateway from about 70,000 to 93,000 to 109,000.
So a saturated TypeScript process is about as fast as before routing, and faster with `direct: false`. Routing stays the default, since it spares the gateways' cores and a hop, and keeps one machine's failure from every session.
