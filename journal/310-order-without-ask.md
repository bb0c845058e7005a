# 310. A pipeline's order, without `ASK`

**The problem.** [230](230-one-hop.md) answered `ASK` when a shard arrived behind its redirection. That [crashed ioredis](bug-E101-ioredis-and-ask.md). It also split a pipeline: the first command went by the old worker
and the others came straight back, so a client that resends in rounds reordered [3 of 900](270-checking-the-new-promises.md).

The root is that nothing marks a pipeline's end. A command that follows a `MOVED` may be the rest of that pipeline, which must not run, or its resend, which must.

| Option (argued from the clients' source, not built) | Verdict |
| --- | --- |
| Forward the rest of the pipeline | The first command has been redirected already, so the rest would overtake it |
| Forward everything, and never redirect | Keeps every order. But most clients list the slots only after a `MOVED`, so they would take two hops for ever |
| `MOVED` to oneself | Still splits the pipeline. ioredis also replaces the connection |
| Know the resend by its bytes | A pipeline may repeat one command. A shared connection mixes resends with new commands |
| `TRYAGAIN` | Not every client tries again, and the next attempt is as ambiguous |
| **Repeat the stale `MOVED`, and hold the replies until the client pauses** | Chosen |

A client that waits for its replies cannot resend while they are held, so its pause is the pipeline's end. A stopping gateway already found the end that way, and the two now share `pause.rs`.
Everything that was redirected goes to one worker and returns together, however the client resends it. A worker whose machine has lost its shards is never named, since a client with no timeout would wait there for ever.

**What it costs,** only on a connection that was redirected for a shard in the 10 s before that shard moved:

- Its replies wait 0.5 s, or 2 s if it never pauses. `ASK` cost one round trip.
- The command is redirected twice. StackExchange.Redis follows only one, so there it fails without having run.
- `ASKING` was a proof, and a pause is not. A pipeline that stops for 0.5 s after a stale answer, and then goes on, can be reordered. The contract says so.

**Still not promised:** order through a failover. When a connection fails, ioredis retries each redirected command by itself, at a random worker. Its pipelines were shuffled in 8 of 30 losses of a machine. A transaction is resent whole.

## How it was checked

The outside check's client now resends in rounds, each command to where it was told. Through 20 drains and the loss of machines, 1,151 pipelines of eight kept their order, and 43 times one was sent back to the worker that had redirected it.
The first version held replies whatever `op_timeout_ms` was, and the simulator failed 24 of 405 seeds for a stuck connection. The hold now ends when the replies are due. So a short timeout shortens the pause too.
1,000 seeds were then clean, and 228 of them reached a stale answer. The simulator's story and its planted bug are unchanged. The fault runner's ioredis has its defaults again.
