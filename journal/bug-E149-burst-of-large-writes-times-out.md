# E149. A burst of large writes times out on a slow, sound disk

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "No shard can wait for disk before answering" (P9). `INDOUBT` is what a fault gives (P38). E75 is listed as fixed.

Trigger: no fault. One worker has a sound disk of 12 MB/s, its share of 200 MB/s among 16, as in E75. One pipeline on the fast port sets 400 values of 1 MB, each in its own shard.

**Cause.** Large writes wait for a disk that is behind, and only 256 MiB for each node may pass when their deadlines are near.

**Test.** `E149_a_burst_of_large_writes_times_out_with_no_fault.py` in `tests/bugs/cases`.
