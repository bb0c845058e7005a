# E149. A burst of large writes times out on a slow, sound disk

The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "No shard can wait for disk before answering" (P9). `INDOUBT` is what a fault gives (P38). E75 is listed as fixed.

Trigger: no fault. One worker has a sound disk of 12 MB/s, its share of 200 MB/s among 16, as in E75. One pipeline on the fast port sets 400 values of 1 MB, each in its own shard.

**Cause.** Large writes wait for a disk that is behind, and only 256 MiB for each node may pass when their deadlines are near.

**Fix.** The writes timed out because dozens of them competed for the window, each with its clock running. Now a large write that is deferred while others are ahead of it goes back to its lane, and is sent again once it is at the front. Like any command that the gateway holds back, it then has its whole time. The client hears a reply every 80 ms, so it has no cause to send anything again. All 400 succeed, in 33 s.

A larger allowance was rejected. It only moves the size of the burst that fails, and every small write waits while the disk takes it.

**Cost.** Once a part has timed out, nothing is held back until the pipeline is empty. So on a full disk, pipelined large writes fail after two timeouts, where they took one. go-redis gives a whole pipeline one timeout, so its writes are not held back, and such a burst still fails in part. So does an overload from very many connections.

**Test.** `E149_a_burst_of_large_writes_times_out_with_no_fault.py` in `tests/bugs/cases`.
