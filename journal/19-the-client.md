# The client is where requests wait

**Problem.** Workers queue nothing, so the client holds every request that cannot run now, and is the only place that knows
whether one *might* have run. It must do that for millions of sessions, in well under a microsecond each.

**One decision, made in one place.** `advance` takes a session and either completes it, sends it, queues it in its shard's
lane, or parks it. Cuts, rollbacks, pauses and broken links only take sessions out of their places and call it again. So no
attempt can skip the checks for a loss or for the one-second bound.

**Waiting** (the alternatives only argued). A scan of all waiters on each cut is a million steps many times a second. A heap
of deadlines with lazy deletion holds five seconds of finished requests. Instead sessions sit in intrusive lists, grouped by
the edge or the millisecond that they wait for, and can leave from the middle. A cut that concerns none of a million waiting
sessions takes 5–8 µs. Deadlines fire up to 1 ms late.

**Cost.** `cargo run --release -p tidemark-client --example round_trip`, 32-core Xeon VM, heavily loaded by builds, ns of
processor time from submit to completion, three runs each:

| in flight | session moved to a queue of completions | session left in the table until polled (chosen) |
| --- | --- | --- |
| 256 | 117–138 | 113–157 |
| 1,024 | 109–130 | 108–146 |
| 4,096 | 176–215 | 135–144 |

The aim was under 100 ns, and under this load it was not met. The profile is flat. Its largest single item, about a sixth, is
the reference count on each reply's `Bytes`, which a borrowed reply would remove. Nothing is allocated for a native operation.

**Where the first plan was changed.**

- *The feed has its own link.* On a shared one, leaving a worker that had merely lost its coordinator would put every request
  to it in doubt, and commits would queue behind replies. After silence the client tries another machine first, since a node
  that is cut off would otherwise cost 400 ms for each of its workers.
- *A parked request gives up its slot.* Otherwise 1,024 held-back sessions close a shard to everyone. It is safe because
  such a request has either never run, or has its receipt under its session's name, or is already lost.
- *Old and new requests take turns to probe a busy shard.* A doubtful write that meets `OutOfMemory` must keep asking. Were it
  always the probe, it would shut out the delete that makes room.
- *A worker is its address and its incarnation.* Closing a link when a new process appeared at its address could have
  stranded requests on a route that had not changed.

**Dropping a future.** A timeout around `debit` drops it, and the next line is usually the credit.

1. *Cancel it.* Impossible once it is sent.
2. *Let the next command wait for it.* The prefix holds, but the credit follows a debit that may have failed unseen.
3. *Move the session into the future.* Safe, but every call becomes `let (session, result) = …`, and a timeout loses the
   session.
4. *Refuse everything until `settle()` has given the outcome.* Chosen: the mistake is an error the first time it happens.

For the same reason the async API has no timeouts of its own, so there is no "in doubt" to handle. Waits run on a copy of the
session and can be dropped freely. `export` ends the local session, since two holders would both use the next number.

**Two leaks, found by reading** for the release. Each has a test that failed first. Neither fix was timed.

- *Slots do not bound a link's buffer.* A request that times out gives its slot to the next, but its bytes stay behind the two
  unanswered batches. A paused worker's kernel keeps the connection alive, so with the coordinator gone too, nothing ended that.
  Leaving the link at the first timeout would put every other request in doubt for one hasty caller. It is left once 4 MiB
  have timed out with no answer in between.
- *A link that a courier carries kept its largest buffer,* up to 64 MiB for each thread and worker. It now keeps 1 MiB.
