# A5. A native client that outlives a restore confirms writes that are lost, or on the wrong shard

**How it showed.** A C game server stayed up while its cluster of 8 shards was restored into one of 5 at the same addresses. Of 5,000 credits that it
was told were committed, 3,600 were not in their purses.

**Cause.** Its first driver refused the new cluster, but the repeats made the pool add a driver, which joined whichever cluster answered. Keys were
still routed by the old number of shards, and sessions were judged by the new cluster's cut. There was a second way in: a worker listens before it has
a view, and it welcomed any client that greeted it then.

**Fix.** Every driver is bound to the first one's cluster. A worker checks the early greetings when its first view comes. It also refuses a run that
has a key of another shard. A command whose keys lie in several slots is not checked, since only a gateway sends those, once it has divided them by
shard. D8a tells the application what has happened.

**Tests.** `no_driver_of_a_client_joins_another_cluster_than_the_first_did` in the client, and
`another_clusters_client_is_refused_even_if_it_came_before_the_first_view` and `a_run_with_a_key_of_another_shard_is_refused_whole` in the worker.

**Cost.** A worker computes one CRC-16 of a key or its tag for each command. That was not measured by itself.

**An independent attempt to break it.** It read every path by which a driver gets a view or sends a request. A cluster with another id is kept out. One with the same id, such as a snapshot of the disks, still ran the client's requests, which is [A17](bug-A17-snapshot-runs-a-clients-requests.md). The tests that now tag their keys for the right shard are as strict as before.
