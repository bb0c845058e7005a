# E75. The window times out part of a burst on a slow disk

**Fixed.** One pipeline set 60 values of 1 MB, each in its own shard, on a worker whose disk takes 12 MB/s. In three runs of four, two to four of them got `INDOUBT`, with no fault.
496776a answered all 60 from memory, and committed them 5 s later. Nothing that was answered was lost.

**Cause.** The [window](183-a-window-for-large-writes.md) takes 32 MiB at once, and the rest at the disk's speed. Deferred writes are not taken in order, so one could wait past `op_timeout_ms` while later ones ran.

| Option, all argued | Verdict |
| --- | --- |
| A larger first allowance | It only moves the size of the burst that fails |
| Take deferred writes in order | The last of them still waits for the disk |
| Any write passes once it has waited long | A lasting overload would then pass whole, and hold up every small write. A native client with no timeout gains nothing by passing |
| **A write passes when its deadline is near, for one `max_loss` in each spell of deferrals** | Chosen. Only the client knows the deadline, so its request has a bit for that |

**What it costs.** A lasting overload from clients with timeouts lets one extra batch through, and small writes may wait while the disk takes it. After that its large writes time out as before.
So does the end of a burst that arrives over more than a second, and a write whose timeout is under two seconds.

**Tests.** `no_write_of_one_burst_is_deferred_until_it_times_out` now models that bit. `writes_near_their_deadlines_pass_only_once_until_the_disks_have_caught_up` guards the limit.
