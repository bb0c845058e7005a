# A610. With one copy, damage that a migration finds is not repaired, and a clean restart then loses the shard

**Fixed.** An independent tester of storage found it in 0.4.0.

**How it showed.** With one copy, a migration's target met bad sectors and gave up. The owner was not told, the cluster stayed `healthy`, and a clean restart lost the shard.

**Cause.** Only the scrub turns damage into a repair, and it takes half an hour for each gigabyte.

**Fix.** Any follower that fails twice in a row to read its copy says so, and the leader tells the owner. That has the whole copy scrubbed at once, a megabyte every 5 ms, and repairs what is found from memory.

**Cost.** A follower that fails for another reason costs up to two reads of its copy, once in ten seconds at most. The cluster is still `healthy` until the scrub reaches the damage.

**Test.** Its case in `tests/bugs/cases`.
