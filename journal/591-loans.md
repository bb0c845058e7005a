# 591. A blocking pop is a logged loan

**The problem.** [Notes of removals in memory](481-putting-back.md) were lost in a failover, which is just when commits stall and clients hang up. A deleted job then came back ([B123](bug-B123-pushed-back-element-outlives-flushall-and.md)).

**Options.** These were argued, and only the last was built.

| Option | Trouble |
| --- | --- |
| Drop the element whenever the shard may have forgotten something | It loses a job in every failover with a hang-up |
| Log the last thousand removals | A `DEL` would add data, and a busy shard would still forget |
| Log one marker for each popped key, which a removal deletes | One-off reply queues leave a marker each, so there must be a bound, and past it the same guess |
| Log each pop, and have the gateway say when its reply was delivered | Chosen |

Entry 481 had turned the last down for its second write. But only that word from the gateway lets the shard keep exactly what it needs. A removal then only takes data away.
The loan is a key of an internal database, so the code that logs, mirrors, undoes and expires keys serves it. The two generations of keys, the ring of changes and their own rollback are deleted.
A second put-back now does nothing, too.

A sorted set's members are lent one by one. With one record for each pop, every `ZADD` would have had to search them all.

**What a loan does not follow.** A trim by rank or by name, or an intersection that is stored over its own source, leaves it alone. Those were chosen by a client that could not see the element,
and losing a job is worse than keeping one. A gateway that is cut off for a day finds its loan gone, and the element is lost, as if that gateway had died.

**The cost,** counted and not timed. Each blocking pop without a token makes one more request to its shard, which nothing waits for, and logs about 150 bytes more.
A `BZMPOP` does two more writes for each member, so it reaches the bound on work sooner. While a shard has loans, a `DEL`, an `EXPIRE` or a `ZADD` pays one more look-up. `max_memory` does not count loans, so that a pop always frees memory.
