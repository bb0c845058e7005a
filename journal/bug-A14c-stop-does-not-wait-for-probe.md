# A14c. A stopping worker waited only 500 ms for its disk probe

**How it showed.** In the simulator, a shard's files were deleted, its disk stalled, and its worker was told to stop. It dropped the only copy, which was in memory.

**Cause.** After 500 ms the copy's last word stood. Also, any answer passed for the probe's, even one that was made before it.

**Fix.** The question is a numbered job, so only a later answer counts. The worker neither releases the shard nor exits until a copy says that it is whole,
or none that is within reach has yet to answer. An only copy that is evicted meanwhile is treated as being only in memory.

A random run then found such a worker waiting for ever. Its shard had been tried on a node with no copy yet, and nothing is given to a worker that is stopping.
So while a shard is only in its memory, a worker does not say that it is stopping.

**Tests.** The stories `a_worker_that_is_told_to_stop_waits_for_a_slow_disk_to_say_that_its_files_are_gone` and `a_stopping_worker_is_given_back_a_shard_that_is_only_in_its_memory`, and
`a_probe_is_waited_for_however_long_it_takes_and_no_older_answer_will_do` in `crates/log/tests/repairs.rs`.

**Cost.** With one copy, a clean stop waits for as long as the disk is frozen. A second signal still kills the worker.

**An independent attempt to break it.** In 350 seeds the only copy's files were deleted as the whole cluster stopped. In six the worker never exited, because
its repair could not commit. That was [E12](bug-E12-witnesses-that-were-let-go.md). With it fixed, 310 seeds were clean. The change to the planted bug "stop
with a shard only in memory" only switches off the new guard as well, and the story still catches it.
