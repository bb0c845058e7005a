# D28. A worker that died in every load kept its shards from their other copies

**How it showed.** With two copies, a worker that ended during each load, as one does that runs out of memory, was started again each time. Its shards stayed out of service, though another node could have loaded them.

**Cause.** Each new process began the load's patience afresh, and the worker was never silent for long enough to be lost. For a worker that crashed, the supervisor's growing wait used to bring that silence,
until [E2c](bug-E2c-three-signals.md) cut the wait to 500 ms. For one that was killed, nothing ever did.

**Fix.** The leader counts the processes that have been admitted while a shard is out of service on one node. At the fourth it tries another copy.

**Test.** The story `a_shard_goes_to_its_other_copy_if_its_worker_dies_in_every_load`.

**Cost.** A worker that is killed five times in quick succession may have its shards loaded elsewhere, and moved back later. There is no rollback.

**An independent attempt to break it** was by reading, and found nothing. With no other copy up, the count changes nothing, and a shard that has loaded enters service before the count is looked at.
