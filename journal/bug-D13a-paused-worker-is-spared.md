# D13a. A paused worker that had the only copy is spared for ever

**How it showed.** A worker was paused while its disk was unmounted. The disk came back, and its shards stayed out of service.

**Cause.** A supervisor never kills a worker that last said that no disk holds one of its shards, and a paused worker says nothing more.

**Fix.** Where it would have killed the worker, it sends `SIGCONT`. A loop that is truly hung is still spared, since killing it might lose the shard.

**Test.** `a_worker_that_has_the_only_copy_of_a_shard_is_resumed_and_not_killed_after_a_pause_and_puts_off_its_stop`, which used to send that signal itself.

**Cost.** None.

**An independent attempt.** A review found nothing, except that a signal resumes no worker that a debugger or a frozen cgroup holds. The changed test is stricter than the old one: it still fails if the worker is killed,
and now also if it stays paused.
