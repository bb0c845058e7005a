# E75. The window times out part of a burst on a slow disk

**Not fixed on a busy machine,** as the last paragraph says. One pipeline set 60 values of 1 MB, each in its own shard, on a worker whose disk takes 12 MB/s. In three runs of four, two to four of them got `INDOUBT`, with no fault.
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

**It is still there at 73a32772.** [The last check](277-the-last-check.md) sent the same burst ten times, on an optimised debug build, with a load average of about 128 on 32 cores. Eight bursts got `INDOUBT`, for one to seven writes, all among the last 17.
Each burst took 4.5 to 5.1 s. The unit test passes, so it does not model what goes wrong. The cause was not found, and a quiet machine was not tried. 
`nor_is_one_at_the_end_of_a_long_pipeline` is expected to fail. It models our guess: the reprieve lasts one `max_loss`, and the end of a pipeline nears its deadline after that.
