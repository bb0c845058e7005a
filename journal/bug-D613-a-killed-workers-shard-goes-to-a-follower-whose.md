# D613. A killed worker's shard goes to a follower whose disk hangs

**Fixed.** An independent tester of failovers found it in 0.4.0.

**How it showed.** A killed worker's shard went to its follower on a hung disk, and answered nothing for 4.5 s.

**Cause.** A follower applies blocks from memory, so it stays warm on a dead disk, and nothing else was asked.

**Fix.** A follower is preferred only while its copy has no fault, and is replaced once that is condemned. A load on a disk that turns out to hang is tried elsewhere after half a second.

**Cost.** While its follower's disk hangs, a shard fails over by a load.

**Test.** Its case in `tests/bugs/cases`.
