# B6a. `SCAN` and its kin miss names after a worker restarts

**How it showed.** A walk that was half done when its worker was killed missed a quarter of the keys, with no error.

**Cause.** A cursor is a place in the order of hashes, and each process seeded the hash differently.

**Fix.** The seed is derived from the cluster's token key and the shard, so it is the same wherever the shard is loaded.

That was not enough, and it had a side effect. A table that has shrunk is loaded with fewer and wider segments, where the old cursor's tag skipped names that
had not been visited. So a cursor now gives its segment's depth, and a wider segment is started again. And the same seed drove `SPOP` and `SRANDMEMBER`, which
would have repeated their draws after every restart. They now get a new seed in each tenure.

**Tests.** `the_order_of_a_scan_outlives_a_worker_and_is_secret_but_random_draws_are_new` in the worker's tests, and
`a_scan_goes_on_in_a_reloaded_table_that_has_fewer_segments` in the store's.

**Cost.** A cursor has a new format, so a walk must not span the upgrade. A restored, copied or rewound cluster has a new key, and so a new order.

**An independent attempt to break it.** It walked `SCAN`, `SSCAN`, `HSCAN` and `ZSCAN` over 60,000 names while most were deleted, a worker was killed, a node was drained and the cluster was restarted. None missed a name.
