# E177. Four pipelines of large writes time out on a slow, sound disk

**Open.** An independent check of the fixes found it on b2099de7. E149's entry admits this only for "very many connections".

- **Promise:** P9, P34 and P38, as in E149.
- **Trigger:** no fault. E149's 400 values of 1 MB come over four connections, for 16 shards. From 11 to 53 get `INDOUBT`, where 255 did before E149's fix. With 400 shards, four connections held, and ten lost three writes.
- **Cause (by reading):** `gives_way` (crates/gateway/src/plain/lanes.rs) orders one connection's writes. Each connection's front still competes for the worker's window, with its clock running.
- **Proposed fix:** have the worker admit deferred writes oldest first.
- **Repeated:** 3 of 3. One connection holds.

**Test.** `E177_four_bursts_of_large_writes_time_out_with_no_fault.py` in `tests/bugs/cases`.
