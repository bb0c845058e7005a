# E162. In a stall, a Python batch takes its timeout once for every 300 calls

**Open.** The independent check of clients found it.

**Cause.** `_blocking.py` writes 32 KiB, and reads all its replies before it writes more.
