# Watches, blocking commands, messages and databases on main

**The problem.** e20c5aa had all four ([160](160-numbered-databases.md) to [164](164-job-queues-through-faults.md)), with six known bugs. It also lacked main's deadlines, its limits on replies,
its clean stop and its guards against unseen repeats. This entry says what differs. The options were argued from the code, and only the chosen ones were built.

## The gateway waits, and not the client

e20c5aa parked a blocked request inside the client, which renewed its deadline. On main a command's due time is also in the plain lanes, the withheld replies and the silence rule, and a request
whose reply is too long comes back to the gateway. Each of those would have needed a case for a request that lasts for hours.

So each *look* for data is now an ordinary command, sent anew. One that finds nothing fails with `Blocked`, and has no reply. The client only passes on wake-ups. A wake-up costs one more turn of
the gateway's loop than before.

The first plan was to end a wait after 4.5 s if its pipeline had written, as `SESSION WAIT` ends. But `LPUSH request; BLPOP reply 30` is a common pipeline, and any write of over 1 KiB counts as part
of the next command's pipeline. Nil would be a wrong answer, and an error stops most consumers. So the time between looks counts as no silence. A client whose own timeout is shorter than its command's
sends its pipeline again, exactly as with Redis. The commands behind the wait never run twice, since the close is seen.

## The six bugs

| What showed | Cause | Fix |
| --- | --- | --- |
| `EXEC` gave nil with no other writer | A request that was undone, to be run later, had ended watches. Anybody's did | Undoing a request brings back the watches that it ended |
| A wait for 8,000 streams got a worker killed | Each look at one key parsed the whole command | What is wanted of each key is worked out once, and is counted as work. About 30,000 keys is the limit |
| A client that had left took a job | Its close was behind 64 KiB of unread input | A waiting connection is read ahead, and looks only after a turn with no input. One that cannot be read to its end gets an error |
| `LPUSH` and `LTRIM` starved blocked consumers | The trim came before the pop | An element is promised to each waiter, and a command that would remove it is deferred |
| A cut-off subscriber stayed connected | A gap showed only when the next stretch came | Silence counts as a gap, and `SUBSCRIBE` waits for every worker that serves a shard |
| Two channels were heard out of order | They were on two shards | A numbered database publishes from its own shard |

**Promises.** Popping in the same step as the push, as Redis does, would give a job to each waiter of a dead gateway. Deferring every write to a key with a woken waiter would make each producer of a busy
queue wait 10 ms. Deferring only a command that leaves too few elements costs pushes nothing. Since a busy queue nearly always has a promise, a write waits for 15 versions at most.

**Order.** Database 0 still keeps order only for each channel. One shard for every `PUBLISH` would order them all, but would put a game's whole chat on one worker, and part a message from the writes
with its tag. Holding a `PUBLISH` until the last has committed would allow a connection one message for each commit. The price of the choice is that one channel has no order between two databases.

## Found on the way

- A `WATCH` in doubt can reach its shard after the read that it was to guard. A transaction now fails after any `INDOUBT` since its `WATCH`.
- A native session that sent `WATCH` was told `OK`, and guarded nothing. Its `BLPOP q 0` gave nil at once. Both are errors now.
- A look that a busy shard had put off is sent again by the client. If its connection has closed meanwhile, it is now marked as withdrawn, which also settles any doubt about it.
- Expiry events were made only for subscribers that the worker knew of, so one that it had forgotten missed them silently. An unpublished expiry now leaves one mark in its version, which
  disconnects such a subscriber. Making every event regardless would have cost two messages for each key that expires.
- My first rule for silence never fired, because a lost link forgot that its worker had shards. The outside script passed all the same, since its gateway also lost the view. A test with a scripted worker caught it.

`--publish-early` stayed out: it is a second path, and breaks the one promise that messages make. A token's database is a last byte that database 0 omits, so the main job's tokens are no longer.

## An independent check

It found no bug.

| Tried, on real processes | Result |
| --- | --- |
| 150 consumers that left before the push, some behind 200 KB of input, 22 as their worker was killed, paused or stopped | Every job stayed |
| `BLPOP` and `XREADGROUP` through 27 clean stops of gateways or of the cluster | No job was lost or given twice |
| The same, through 32 kills and pauses of workers and gateways | 2 of about 630 popped jobs were lost, in the run in which gateways' deaths broke 13 consumers' connections. That fits a death between the pop and its reply, which here waits for a commit. The manual now says so |
| 54,000 messages and expiry events on 121 subscriptions, through all of those faults and six rollbacks | None was missed silently, repeated, or heard and then rolled back |
| Values of 32 KB to 5 MB with checksums, over shared memory and TCP, through the same faults | None was damaged |

## Checks

`sim --queues` ran 700 seeds with rollbacks and 700 with recovery, all clean: 191,548 jobs and 317,107 messages. The main job's speed was not measured.

Of [Redis's own tests](../docs/commands.md#rediss-own-tests), 628 of 1,473 passed at first. Whole files set `list-max-ziplist-size` or the like before their first test, and stop if that fails.
No reply here depends on those settings, so `CONFIG SET` accepts and ignores them. Then 1,374 of 1,469 passed, against e20c5aa's 1,391 of 1,473.

rq's test does not wait for its workers to stop, as e20c5aa's did. In 5 runs of 10, rq had its reply to `UNSUBSCRIBE`, and then joined a thread that slept for 60 s in redis-py.
After a crash, a finished job can also stay in rq's registry of started jobs: when `EXEC` gives nil, rq's second attempt omits the removal. On the durable port no job was lost or run twice.
