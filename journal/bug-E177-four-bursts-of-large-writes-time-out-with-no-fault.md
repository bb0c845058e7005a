# E177. Four pipelines of large writes time out on a slow, sound disk

**Open.** The fix below makes it rare. Its case has since failed twice with about 50 writes in doubt, once with no stall at all. That cause is not known.

An independent check of the fixes found it on b2099de7. E149's entry admits this only for "very many connections".

- **Promise:** P9, P34 and P38, as in E149.
- **Trigger:** no fault. E149's 400 values of 1 MB come over four connections, for 16 shards. From 11 to 53 get `INDOUBT`, where 255 did before E149's fix. With 400 shards, four connections held, and ten lost three writes.
- **Repeated:** 3 of 3. One connection holds.

**Cause.** We first guessed that the connections only competed for the worker's window. A trace of the worker's admissions showed more. A connection's large commands wait in its input, with their clocks running, and only those in its lanes counted as held back.
So after some seconds each write was near its deadline when it was first sent, and passed the window for that reason. Tens of megabytes passed at once, the shards then took no request for seconds, and writes timed out.

**Fix.** Once a large write has run while requests were being deferred, the commands behind it have their whole time again, wherever they wait. The worker also gives room in its window to the write that has waited longest. All 400 succeed, over 4 connections or 12.
The worker's part alone still lost 114. Renewing only the time of the write's own lane lost 22, since a lane is forgotten whenever the pipeline is empty.

**Cost.** A command behind such a write may fail one timeout after that write ran, and not one after it arrived. If so many connections write at once that one write from each outlasts the timeout, some can still fail.

**Tests.** `room_in_the_window_goes_to_the_write_that_has_waited_longest_unless_that_has_left` in the worker, and `E177_four_bursts_of_large_writes_time_out_with_no_fault.py` in `tests/bugs/cases`.

**What to do.** Send fewer large writes at once.
