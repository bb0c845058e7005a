# E203. Large writes time out where processors are short

**Open.** CI found it, as a failure of E177's case on a heavily loaded machine: 1 of 400 writes got `INDOUBT`.

- **Promise:** a gateway fails a long pipeline only if it stops moving (P34).
- **Repeated:** with five runs of 120 writes on one core, beside six busy loops, 4 of 10 runs of a traced build lost from 1 to 5 writes. Of 15 later runs of a plain build, none did.

**Cause.** [E177](bug-E177-four-bursts-of-large-writes-time-out-with-no-fault.md)'s fix renews the time of the commands behind a large write only if something was deferred meanwhile.
Where processors set the pace, and not the disk, nothing is deferred for seconds. So a write was first sent with as little as the grace, 0.75 s of its 3 s, behind tens of megabytes of other connections' writes.
With enough processors, a trace of the gateway showed that each write was sent with 2.8 s or more, and that the worst of a run had 0.9 to 1.7 s left when it ran. On the shared core, the worst had 0.9 s at most.

**A fix that was undone.** A write of over 64 KiB that runs at the front of its pipeline also renews that time, unless the connection has just had a timeout.
With three runs of each build on one core, beside seven busy loops, 9 of 36 failed without the fix, and 4 of 36 with it. With five on a core, 1 of 15 still failed.
So it helps, but a starved gateway may still need more than the timeout for what it has in flight.

| Also tried | Result |
| --- | --- |
| Renew after any write of 1 KiB or more | As good. But by reading, writes to sound shards would put off a dead shard's errors by a whole timeout |
| Keep a deferred write's place in the window for 400 ms, and not 50 | No clear gain in five runs |

An independent check found that it let more pipelines run twice: [B151](bug-B151-clean-stop-cuts-a-slow-pipeline.md) then took only 15 values of 1 MB on a slow link, and B140 130 MB where it had not. Those are worse than this bug.

**The cases were wrong too.** Their premise is that there is no fault, and none checked that its processes could run. A write may pass the window only in its last 0.9 s, so stopping all processes for 1.2 s now and then failed 7 of 8 runs.
With eight runs on one core, writes time out in spite of the fix. B88's case failed when starved, as its client could not write in time.
The cases of E177, E149, E147, E146, B88 and B89 now give no verdict on a failure that follows a stall, as the kernel's account shows it (`tests/bugs/rig/no_fault.py`).
A first rule for E177 excused 0.45 s of waiting in the 6 s before the failure. A busy machine then never gave a verdict, so that much must now fall within 0.9 s.

An independent reading found these cases less strict than before. A process that waits behind its own threads counts as stalled, so on a single core four of them excused their real bug. With two or three cores they caught it.
So a stall now excuses at most 100 of the 400 writes in E177 and E149, which on 0.2.0 lose 131 or more. All these excuses [have since gone](770-two-kinds-of-verdict.md).

**Test.** `each_oversized_write_of_a_moving_pipeline_has_its_whole_time`, in the gateway's `plain.rs`. The two after it guard against a fix that goes too far.

**What to do.** Send fewer large writes at once.
