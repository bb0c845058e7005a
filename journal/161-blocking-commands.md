# A blocked command is woken, and asks again

**The problem.** `BLPOP` and its relatives must be first come first served, with no polling delay, and a client that has left must take nothing. But a worker queues no request
([02](02-busy-instead-of-queues.md)), every request gets one prompt reply, and a request in flight holds one of 1,024 slots.

**Options.** These were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| The gateway polls | A delay, load from idle workers, and no order between gateways |
| The worker keeps the request, and runs it in the same step as the push, as Redis does | The worker cannot know that the client is still there. A gateway whose machine has lost power sends no FIN, so each of its waiters would take one job to nowhere. Each would also hold a slot for its receipt |
| The worker keeps only a place in a queue, and wakes the client, which sends the request again | Chosen |

With the last, a pop is an ordinary operation: it has the usual receipt, version and rollback, on all three ports and with tokens. The gateway gained about 60 lines, because the waiting is in the
client. It costs a round trip for each hand-over, and the push and the pop are no longer one step, which a plain `LPOP` can notice.

**Three things that the design needed.**

- *Newcomers.* If a new `BLPOP` simply ran, it would take the element that a woken waiter is on its way for. If it always queued, a busy queue would be held to one element for each round trip for as long
  as anyone was waiting. So it passes only if there are more elements than waiters.
- *A late attempt.* After a broken link, the second attempt may be told `Blocked` while the first is still on its way. The client then gives up the slot, and the first attempt would pop an element for nobody.
  So `Blocked` leaves an empty receipt when the attempt is not the first. An idle waiter's repeats are first attempts, and write nothing to disk.
- *The order within a turn.* The client at first sent a woken request again as soon as it read the wake-up. A gateway that has been paused finds the wake-up and the client's FIN in the same turn, and would have popped
  for a client that was long gone. Reading the clients' sockets first was not enough: the test still failed once under load. A wait for sockets that a pause interrupts reports none of them, and the rings that
  the gateway shares with local workers are read all the same. So a woken request now leaves one turn later, after a wait that began once the wake-up had come.

**What it costs the main job.** One comparison in the function that applies an effect, which `WATCH` shares, and one each in the worker's and the client's path for a request.
