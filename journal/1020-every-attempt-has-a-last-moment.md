# 1020. Every attempt has a last moment

## The problem

Testers found seven more ways for an abandoned write to land on a later, confirmed one (A618 to A624), and three for an order to be begun after its name had expired (B626 to B628).
A95, A123, A138 and B520 had each closed one path. All rested on a guess: a process asked itself whether it had been paused or cut off, and every way to a socket had to remember to ask.
No such check can be the last. A process can pause just after it, and bytes in a socket cannot be taken back.

## The choice

A request has a required field, `start_by`, and the shard checks it just after the receipt. It is a lease after the client was last seen, and for an order at most half its seconds after it was sent.
[The model](../models/start_by.py) passes that, also when the worker's clock is set back, and fails six simpler rules. It also fails if the network delays the hang-up, which is why the read-out after a gap and its wait of 100 ms stay.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Whose clock? | Stamps stand still when nothing commits. Wall clocks need not agree | The worker's monotonic clock, with the wall clock's gains |
| How does a sender read it? | In every reply, which is six more bytes each. Or by a question | A question ahead of a request, four times a second at most. A first write to a worker has no reading, and its refusal brings one |
| Does a refusal bind other attempts? | The design that was reviewed recorded each in its slot, so that a batch could be repacked without a client that had left | No. A batch is one connection's, so none is repacked, and a late attempt is sent again under its ticket. Only a cancelled order is recorded, since a session must then be told that it did not run |
| Who renews an attempt? | The gateway, through a completion. Or the core, from a table of clients | The core. Lanes, sweeps, fetches and repeats then need only name their client |
| A large value on a slow link | Judging a frame by when it begins to arrive would leave A623 as it was. A longer limit for a second attempt sends the value twice, and has no bound | The worker keeps a late request of 16 KiB or more for 5 s, and the next attempt is only its head |
| A standing queue of over a lease | Every attempt is late, whatever its size | The questions time the way. Two slow answers in a row lengthen the margin by the shorter. One pause can hold up only one. That was too slow, and small requests are kept too: see [D910](bug-D910-a-queue-of-over-a-lease-makes-writes-time-out.md) |
| A socket that is never empty | Seeing such a client only by its replies would starve every connection that queues for its share in a flood | It counts as there until a hang-up shows, which is then dated back to its last reply or empty socket. The contract names this limit |
| A token's order that is too old to retry | Judging it by its token's date, which may be an hour older. Or `SESSION ABORT`, a retry that begins nothing, which was built, and is in this entry's first commit | The library calls the doubt final (B629). That ends a session, but only after half of an order's seconds in doubt, and needs no new command |
| The least `seconds` | Any would be safe if callers stopped within half | 8, so that half outlasts a timeout and a lease, and no ordinary wait refuses an order |

## What went wrong on the way

- A gateway takes a client to be there if a poll says nothing of it. But a poll returned at most 1,024 events, so that said nothing after a pause with more hang-ups. It now returns them all.
- An I/O thread's mail was collected after the clock had been read. A reading of a worker's clock could then be dated before a pause that it had followed.
- A late order was first failed at once. The simulator refused that in 6 seeds of 60, since the contract gives `INDOUBT` only at the timeout. A gateway's now waits for that, as before.

## What it replaced

The client's `Attendance`, `give_up` and `note_gap`, the home's ages of stamps, `Turn::command_age`, and the forwarder's closing of trunks when its lease lapsed.
Three tests of the last two went with them. The worker's tests of late attempts and the simulator's [check](../crates/verify/src/sim/late_starts.rs) take their place, and A138's case is unchanged. B520's names now last 8 s, and it includes the token's order under a cut that it had to leave out.

## Cost

- Six bytes in each request, whose head was 36, and none in a reply. No clock is read for a request. A client's poll that brings bytes reads the wall clock afresh.
- The processor time that this adds to the main job has not been measured, since no quiet machine was at hand. It is a few sums at each end, and a question and its answer four times a second on each busy link.
- One more round trip for a client's first write to each worker, and after it has been idle there for about ten minutes.
- Each listener's thread wakes ten times a second. A worker may keep 64 MiB of late requests, which its memory limit does not count.
- A client that has closed its sending side loses its remaining writes once it has had no reply for a lease.
- A slot's receipt has one new value, for a cancelled chain. It is kept under a name that dies with its client, so no other release can be asked for it.
