# E75. The window times out part of a burst on a slow disk

**Fixed,** at the second attempt. One pipeline set 60 values of 1 MB, each in its own shard, on a worker whose disk takes 12 MB/s. In three runs of four, two to four of them got `INDOUBT`, with no fault.
496776a answered all 60 from memory, and committed them 5 s later. Nothing that was answered was lost.

**Cause.** The [window](183-a-window-for-large-writes.md) takes 32 MiB at once, and the rest at the disk's speed. Deferred writes are not taken in order, so one could wait past `op_timeout_ms` while later ones ran.

| Option, all argued | Verdict |
| --- | --- |
| A larger first allowance | It only moves the size of the burst that fails |
| Take deferred writes in order | The last of them still waits for the disk |
| Any write passes once it has waited long | A lasting overload would then pass whole, and hold up every small write. A native client with no timeout gains nothing by passing |
| **A write passes when its deadline is near, for one `max_loss` and 256 MiB in each spell of deferrals** | Chosen. Only the client knows the deadline, so its request has a bit for that |

**A wrong first try** let only a request that had been deferred long before its deadline say so. Its unit tests passed, and on real processes five writes of 60 still failed: a gateway starts the end of a long pipeline with a quarter of the timeout left.

**Measured** on one worker, with a preloaded library that held its writes to 12 MB/s. Before, 4 of 60 failed, and 16 of 90. Now none did in five runs of 60 and one of 120.

**What it costs.** A lasting overload from clients with timeouts lets one extra batch through, and small writes may wait while the disk takes it. That wait was not measured. After it, large writes time out as before.

**Tests.** `no_write_of_one_burst_is_deferred_until_it_times_out` now models that bit. The two tests after it guard the limits.

**It was still there at 73a32772.** [The last check](277-the-last-check.md) sent the same burst ten times, on an optimised debug build, with a load average of about 128 on 32 cores. Eight bursts got `INDOUBT`, for one to seven writes, all among the last 17.
Each burst took 4.5 to 5.1 s.

**The second cause.** Timing each write showed that the gateway read the last dozen 1.1 s after the rest. The reprieve lasted from 2.1 to 3.1 s, and they neared their deadlines at 3.2.

| Option | Verdict |
| --- | --- |
| Put off the deadline while the disk makes progress | Argued. A stock client that hears nothing sends its pipeline again, so the timeout must hold |
| Refill the allowance as the disk writes | Argued. A lasting overload would then keep 256 MiB waiting for ever, and every small write behind it |
| **The reprieve lasts for as long as the disks make progress, with the same 256 MiB for each spell** | Chosen. The limit in time added nothing to the one in bytes, but on a stalled disk, where it stays |

At a load average of about 100, two bursts of two failed before, and none of ten after. `nor_is_one_at_the_end_of_a_long_pipeline` passes unchanged, and so do the tests of the limits.

**What still times out.** A burst beyond that allowance, which a node's workers share. And any write for a shard that has had something uncommitted for `max_loss`, as at 496776a.
