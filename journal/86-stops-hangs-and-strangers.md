# Stopping in any order, hung workers, and callers that never log in

Four faults that users met at 13c9553. None lost committed data. Each test named here fails with that commit's code.

## A clean stop that lost answered operations

**The problem.** Three nodes were stopped cleanly, the coordinator's 0.3 s before the others. The other workers went on answering
until their leases ran out, and nobody was left to commit. In `stopping_every_node_loses_nothing_…`, a session got
`kept=7090 issued=10357`.

**The first guess was too narrow.** We took it for a fault of the coordinator's stop. The opposite order loses as much with two copies
(`kept=9634 issued=12255`): once two nodes of three have gone, the last one answers for shards that can never persist. The common
cause is that a process left while others were still answering on the strength of it.

| Option | Verdict |
| --- | --- |
| Tell operators to stop the coordinator last | Does nothing for the second case, and a shutdown of all machines has no order |
| The coordinator stays for a fixed time | Moves the window, and does not close it |
| The leader has every shard released | Closes it, but restarting one coordinator would then reload the whole cluster |
| The leader asks for a flush, and a stopping replica host tells the owners | Chosen. The flush already existed for rollbacks |

Only the last was built. A flush holds every reply until the next leader calls it off, which would have added half a second to each
planned restart of the leader. So the leader tells the standbys that it has left, and they do not wait.

**What is left.** If the workers stop over a second after the last coordinator, nobody records that they released their shards. The
next start then opens a new world-line, in which no session loses anything. Avoiding that needs a durable note that the cluster was
flushed, which was not worth a change to the store.

## A worker that hangs

Only processes that exited were restarted, so a worker in an endless loop kept its shards away for good. A thread inside the worker
could watch its event loop, but would not notice a process that is stopped whole. So the supervisor watches, through an eventfd that
costs the loop ten writes a second. It counts its own checks and not time, so a paused machine kills nobody when it wakes. The limit is
17 leases, just past the 15 after which the coordinator rolls back, so that killing a worker never causes a rollback of its own.

## Callers that never log in

A listener took 1,024 unfinished handshakes, each for up to a second, and left the rest in the kernel's queue. Behind 3,500 idle
connections, a real caller's own second ran out before it was accepted. A shorter timeout only changes how many are needed. Now the
listener always accepts, and makes room by closing others. Closing simply the oldest would let a fast flood push out a real caller
within its round trip, so callers are grouped by address and by whether they have spoken, and the largest group gives way. A flood
from a real caller's own address that also sends bytes can still race it. The ports belong behind a firewall.

## `healthy` during a local migration

Moving a shard to another worker of its node takes it out of service for a commit or two, and `status` called that a problem. Hiding
every such move would be wrong too, since operators wait for `healthy` before they take the next disk away. So the leader notes the
shard's state when the move begins. It goes on showing that state for three seconds at most, and only if there was no problem then, every
worker with a copy is the same process and still up, and no copy has failed. Moves between nodes still show, since they follow a fault or an
operator's command, and can take seconds.
