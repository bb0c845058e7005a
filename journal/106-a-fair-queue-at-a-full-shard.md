# A fair queue at a full shard

**The problem.** A shard at its bound on uncommitted bytes answers `Busy`, and the requests wait in the clients. In the simulator, with a bound of 1,000 bytes and a
timeout of 500 ms, some timed out with no fault while newer ones ran ([80](80-the-fast-and-durable-ports.md)). There were two causes.

**Within one client.** A refused probe went to the back of its queue, and new requests took every other turn. Refused requests are now kept by serial, and the probe after a
commit is the oldest. The other probes still go round, because a refusal may be for one request alone: a write with no memory must not keep out a delete.

**Between clients.** I thought that was all, and one seed in 3,077 still failed. Its gateway heard of each commit a few milliseconds after two native clients did, and twice running
they had taken all the room. Only the last option was built. The others were argued.

| Option | Trouble |
| --- | --- |
| The worker queues refused requests | It would hold their bytes, and a client could no longer say that one did not run |
| Refused clients take turns | One request for each round trip, and a dead client holds up the rest |
| An equal share for each client | A gateway speaks for many sessions, and it needs a count for each client |
| Old requests may pass the bound | The bound is there for memory |
| A request says how many versions it has waited, and after one has lost a race, most of the bound is kept for the longest waiting | Chosen. It takes four spare bits of the frame |

At first half was kept, until the next commit. Newer requests then still ran ahead of older ones in one seed, and room that the old did not need stood empty. Now three quarters are kept,
for 25 ms. The counts below are from before that change.

**What is left is not unfairness.** One seed in 8,000 then failed with every request served in order after two commits. Its shard took nine requests a commit, and a durable
write behind another needs five commits. I capped the checkpoint interval of such runs at 83 ms, and three seeds in 22,000 still failed, each with one shard that took about seven
requests a commit. That cap was taken out again. A full shard could seal at once, but a long checkpoint interval is meant to be cut short only by a waiter. So the plain and shared-token
clients stay out of the runs that have both a 500 ms timeout and at most two shards, and play in all others. They came back with the fix of [E16](bug-E16-full-shard-times-out.md).

**Checks.** Two tests in `client/tests/core/lanes.rs`, and one in `worker/tests.rs`. A simulated story with one slow client passed with or without the reserve, so it was not kept.
One of those 8,000 seeds also tripped the check for a stuck connection, among many pauses. That check also fails without this work, when a gateway is paused during a token's wait.
