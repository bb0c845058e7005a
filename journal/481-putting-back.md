# An element is put back as if it had never been popped

**The problem.** A bare push brought back cancelled jobs, without their deadline and out of order ([B123](bug-B123-pushed-back-element-outlives-flushall-and.md)).

**Options.** These were argued, and only the last was built.

| Option | Trouble |
| --- | --- |
| Push only if the key is unchanged, as under `WATCH` | Any producer's push would lose a job |
| Make a removal wait until the pop is delivered | A `DEL` on the fast port would wait for a commit, and for a gateway that may be dead |
| Log a marker for each pop | A second write for each job, and a marker for each one-off reply queue, which nothing removes in time |
| Log a tombstone for each removal of a key that was lately popped | It is the way to close what is left. But a `DEL` would then add data, on a full disk or at the memory limit too |
| Note such removals in memory, and send the rest along with the reply | Chosen |

The pop's reply brings its version, its place in that, and the key's deadline. So the order and the deadline outlast a failover.
A shard that has just been loaded notes the removal of any key, until its list is full, since it does not know which were popped.

**The rule.** An element is dropped only for a removal that is known and stands. Losing a job is worse than bringing one back. So a refused request or a rollback takes its notes with it.
A trim drops nothing unless it empties any list, since a consumer that reads a range and trims it never saw the element.

**The cost,** counted and not timed. A blocking pop looks its keys up twice, and its request and reply grow by about 20 bytes together. A removal pays two look-ups in a small set. A shard keeps up to about 100 kB, which `max_memory` does not count.
