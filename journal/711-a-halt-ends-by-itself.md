# A halt ends by itself

## The problem

A pool keeps a halted connection, and never sends `SESSION RESET`. So one stall ended a default redis-py program for good ([D215](bug-D215-default-pool-stays-halted.md)).

## Options

The gateway cannot tell a new call from the late end of the pipeline that failed.

| Option | Outcome |
| --- | --- |
| Resume once all is answered | That late end may be a credit |
| Close the connection | redis-py sends the whole pipeline again, with the debits that ran |
| Send a spare `HALTED` and invalid RESP, and discard all input | Chosen for redis-py and valkey-py, blocking and asyncio. With a pipeline's end held back, each raised `InvalidResponse`, repeated nothing and reconnected |

## Where the plan was wrong

- **ioredis and iovalkey are disconnected instead.** They have [written nothing](710-refusing-libraries-that-resend.md), so closing is safe, and fails no call. By its source, ioredis answers a spare error with `emit("error")`, which ends a program that has no listener.
- **node-redis repeats nothing, but holds back the end of a long pipeline.** With a worker full, 2,000 or 20,000 writes of 1 kB were followed by a credit. A disconnection as soon as all was answered let the credit run in 1 of 6 tries.
  So it is not disconnected while `Pieces::may_go_on`, which a clean stop already uses. A long pipeline that begins within a round trip of the close can still be parted, as by [any break](bug-A175-node-redis-sends-the-rest-after-a-break.md).
- **A failed `WATCH` must not count as open for the Python libraries.** They raise its error, and send no `UNWATCH`. For the Node libraries it does count, since a program may not have awaited it.

## Cost

A credit that is called after its debit's error now runs. A Python pool that does not look at its connection first loses two more calls.
node-redis stays halted for as long as it keeps sending 1 KiB at once. go-redis, Jedis, Lettuce and GLIDE were not tested, so they stay halted.
