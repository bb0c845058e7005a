# 891. The request path's changes, read by someone else

This covers 379a4245 to 47a2b65d. **It was by reading only. Nothing was built or run, not even the two cases written for it.** Paths are in `crates/gateway/src`.

The first five findings come from [pacing](810-a-flooded-gateway.md). Two connections with 16,384 commands at the workers can start it.

## 1. An abandoned write overwrites a confirmed one (wrong answer; sure)

`connection/leaving.rs:70,153`, `client/silence.rs:170`.

1. A pacing gateway pauses.
2. A client that has sent `SESSION BEGIN` sends `SET k old` and 400 kB more. It hangs up, behind that input.
3. `SET k new` is confirmed elsewhere.
4. The gateway wakes, and reads nobody out. It calls `refuse_unread_writes`, which refuses nothing after `SESSION BEGIN`. The `SET` runs.

At 379a4245 this took 128 MiB of unread input. **Stage:** `a_busy_gateway_wakes_and_runs_an_abandoned_write.py`. **Fix:** read such connections out, or refuse them too.

## 2. The same for stock clients, after a cut (wrong answer; fairly sure)

`connection/leaving.rs:96,125,135`.

1. The cut heals, and TCP resends the first segment of an abandoned pipeline.
2. That is under half a share, so the client counts as there, and its writes wait 100 ms.
3. The backlog arrives, and pacing leaves it unread.
4. `review_delay` would refuse the writes, but is called only if `read_out` is set. Under pacing it is not. The first write runs with its share.

This is [A123](bug-A123-abandoned-pipeline-overwrites-confirmed-write.md) again. **Stage:** the same case with `--late`. **Fix:** call it throughout the wait.

## 3. go-redis repeats a pipeline, with no fault (wrong answer; fairly sure)

`connection/starting.rs:92`, `thread/fair_queue.rs:88`.

1. Its pipeline gets shares at 1.4, 2.8 and 4.2 s.
2. At 4.5 s the rest must be refused ([B54](bug-B54-go-redis-repeats-a-long-pipeline.md)). But a refusal also needs a share, and a queued connection has no alarm for that.
3. At 5 s the library sends everything again, so three shares run twice.

At 379a4245 a refusal needed no share. The contract's exception is only for pipelines that cannot be written. **Stage:** `go_redis_repeats_a_pipeline_that_waits_for_its_share.py`. **Fix:** wake it at its silence limit, and refuse without a share.

## 4. The widened exception is a regression (wrong answer; sure, and disclosed)

`connection.rs:301`. At 379a4245 any library was read up to 112 MiB ahead. Under pacing, one that gives no name has only the sockets' buffers. If it times its write and retries, the start runs twice. **Stage:** finding 3's load, and an unnamed client with 3 s to write 20 MB. **Fix:** let it be a far reader too. Until then it is a known bug, and not a limit that no fix can remove.

## 5. Early `INDOUBT` for writes that never started (other; sure)

`connection/leaving.rs:70,153`. After any gap, a pacing gateway refuses at once every stock connection's writes, if half a share is unread. That is safe, and entry 810 admits it. But P38 says that the error comes only after the timeout, and the contract that each connection is read to its end. **Stage:** the flood test with a pause. **Fix:** state it in both.

## 6. One test is looser (other; sure)

`shards_that_take_long_to_preload_…` (`sick_machines.rs:373`, in the simulator) gave the shards 10 s to leave. It now gives 10 s for the verdict and 4.8 more. The contract says about ten, and entry 860 omits this. **Fix:** keep both limits.

## Found sound

- Marking checks the world-line, and a recorded stream or a commit. Holds end with the timer, the stream or the world-line. No credit passes its debit.
- Replies do pass held ones, unlike the study's rule 2. I found no harm.
- A machine that may be cut off only refuses, and a grant ends that.
- A forwarder checks its lease before reads and rounds. A paused gateway drops what it had gathered. Channels gain no trust, and I found no deadlock of credit or grants.
- The one queue keeps order, and the direct path checks rights as before.
- The other changed tests that I compared keep their demands.

Not read: the throttle's arithmetic, followers (rule 7), the unchanged parts of rule 6, and the changes to the leader's test rig and the fuzz target. Channel tests were compared by name only.

## What followed

Findings 1 to 3 were staged, and each failed at once. They and finding 4 are fixed, as [B380](bug-B380-a-busy-gateway-runs-an-abandoned-write.md) and [B381](bug-B381-a-paced-pipeline-runs-twice.md). The story of finding 6 has both limits again. Finding 5 is now stated in the contract and in P38, which weakens that promise.
