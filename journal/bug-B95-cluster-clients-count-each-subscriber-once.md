# B95. Cluster clients count each subscriber once for every worker

The independent check of ports found it on 3dcb6e1e.

**How it shows.** Through GLIDE's cluster client, one subscriber counts as many as there are workers.

Promise: GLIDE works unmodified on the cluster ports. PUBSUB counts the cluster's subscribers.

Trigger: `pubsub_numsub`, `pubsub_numpat`, `pubsub_shardnumsub` or `pubsub_channels`, with more than one worker. No fault.

**Cause.** In Redis Cluster each master answers PUBSUB for its own clients, so cluster clients ask every master and add up. Here PUBSUB has `keys: None` (command/src/specs.rs), and so every worker gives the whole cluster's figures. `Sweep::plan` (gateway/src/sweep.rs) narrows DBSIZE, KEYS and SLOWLOG to one worker for this very reason, but PUBSUB does not pass through it.

**Fix.** Among the workers, only the [senior](351-the-senior-master.md) answers `PUBSUB` for the cluster, and the others as if nobody had subscribed.

**Test.** `B95_cluster_clients_count_each_subscriber_once_for_every_worker.py` in `tests/bugs/cases`. Also `the_masters_together_tell_of_an_expiry_once_and_count_a_subscriber_once`.
