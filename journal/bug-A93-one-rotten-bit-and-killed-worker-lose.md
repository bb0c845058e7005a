# A93. One rotten bit, and a worker killed during its repair, lose a whole shard

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: committed is for ever (P1). The contract excepts this: with one copy, "a crash before the repair ends loses the shard".

Trigger: one copy, and a shard of 190 MiB. One bit of its files rots, 3 MB from the start. The scrub finds it, and begins to write the shard again from memory. The worker is killed before that ends. Then none of the 3,000 keys can be read, though only one is damaged, and no command saves the rest.

**Cause.** A shard's files have no redundancy, and a load stops at the first bad block.

**Test.** `A93_one_rotten_bit_and_a_killed_worker_lose_a_whole_shard.py` in `tests/bugs/cases`.
