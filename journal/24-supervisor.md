# 24. The supervisor

**Problem.** A session is told of a loss only once the dead worker's lease is known to be over. Waiting it out takes 600 ms;
the process that saw the worker exit knows at once. And the supervisor must keep working when a node's disk is frozen,
which is exactly when it is needed.

## Choices

These were argued, not measured against each other.

| Question | Chosen | Passed over |
| --- | --- | --- |
| Hearing of a death | Sleep until SIGCHLD | Polling adds its interval to every rollback. A pidfd for each child fires no sooner |
| Telling a child its job | JSON in a memfd on its standard input | Arguments and the environment show secrets. A file waits for a disk. A pipe blocks the supervisor if the child is paused before it reads |
| Keeping a second `up` out | One `flock`, inherited by every child | A lock held by the supervisor alone is free while its children are still dying, and still writing |
| Finding the processes for `status` | A file, checked against `/proc` | A socket to the supervisor gives nothing while that is paused |
| Children's logs | A pipe each, into a lossy queue | A shared file blocks event loops when its disk stalls |
| Stopping | Each child has its own process group | Ctrl-C would stop the coordinator together with the workers that need it to commit |

`status` with no coordinator shows no shards. Showing the last known ones would be friendlier, but a cache that misses one
write shows a `committed` lower than someone was told, and writing it can block on the disk in question. Reading the
coordinator for this turned up the same fault there: a deposed leader answered `GetStatus` from its old cut. With a shared
store it now answers only after a swap.

## Measured

On a 32-core Xeon VM that was busy with builds (load average 40 to 100), with the test profile's binary. Take them as
upper bounds.

- `kill -9` of a gateway to its successor's existence, 20 times: median 6.9 ms, worst 12.4 ms. That includes the kernel
  ending the old process's threads. The supervisor's own share was not separated out.
- `tidemark up` to `ready`, 128 empty shards: 0.40 s with 16 workers, 1.1 s with 128. Idle, those clusters took 0.07 and
  0.37 of a core.
- With `node-0` on its own ext4 and under `fsfreeze`: `status` answered in 8 ms and named the disk. A killed worker that was
  not writing was replaced at once. One that was writing *cannot die* until the thaw, so it is not reported dead, and its
  lease is waited out. SIGTERM ended `up` in 8 s, and a second `up` waited for the stuck worker and then recovered.

## What went wrong

- `up` remembers its flags before the coordinator has compared them with the store. With `cluster.toml` deleted, one run
  with a wrong `--shards` then locked the right one out. A refused first run now forgets its flags.
- `healthy` took a gateway that existed for one that served, so a client that trusted it just after a restart was refused
  now and then. `status` now calls the gateway's port.
- A shard with damaged files said "restore this disk", and went on saying so after it was restored. The log kept its index
  while names and sizes were unchanged. It now reads the files afresh after a failed load.
