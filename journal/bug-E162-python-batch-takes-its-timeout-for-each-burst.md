# E162. In a stall, a Python batch takes its timeout once for every 300 calls

The independent check of clients found it.

**How it showed.** With commits stalled, 6,000 deferred waits of 0.5 s took 36 s. Even 100 took 3 s.

**Cause.** The client wrote 32 KiB, and read all its replies before it wrote more. A gateway also got a fresh grace after a worker had used one.

**Fix.** It writes and reads at once, and a wait has one deadline for all its attempts. See [381](381-pythons-own-io.md).

**Tests.** `E162_python_batch_takes_its_timeout_once_for_each_burst.py` in `tests/bugs/cases`.

**Cost.** None.
