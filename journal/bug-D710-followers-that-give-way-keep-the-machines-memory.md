# D710. Followers that give way keep the machine's memory

**Open.** An independent tester of failovers found it in 0.4.0. No fix has been tried yet.

- **How it shows.** A node whose followers had all given way still held 1,008 MiB of an 800 MiB machine, for 467 MiB of data.
- **Cause.** A dropped follower's large values stay in the heap, which is given back only when the worker is idle.
- **Likely fix.** Give the heap back whenever a whole shard has been freed.
- **Work-round.** Raise `follow_above` where values are large and memory is tight.
- **Test.** The case `D710_followers_that_give_way_keep_the_machines_memory.py`, which is expected to fail.
