# A114. A drain or a failover leaves racing chains in part

**Open.** The independent check of the chains' fixes found it on real processes.

**How it shows.** Buyers race with `DEBIT buyer; INCRBY seller; RENAME offer owned` while an operator drains nodes. One pays, and gets `ERR no such key`. A killed worker does the same, even with no rollback.

Promise: P73.

**Cause.** Holds are only in the owner's memory. The next owner has none, and passes a rival's check at once. A chain whose credit has run is not checked again, so its last step races that rival.

**Test.** `A114_a_drain_leaves_chains_in_part.py` in `tests/bugs/cases`.
