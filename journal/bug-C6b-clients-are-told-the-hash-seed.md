# C6b. Clients are told the hash seed, and can freeze a worker

**How it showed.** One `SADD` of 60,000 colliding members got its worker killed as stuck.

**Cause.** The seed was the worker's incarnation and the shard's number, and both are in the view that any client may have.

**Fix.** The seed is derived with BLAKE3 from the token key, which only peers have. Clients get another key, from which that one does not follow.
Random commands have a separate seed, so their draws say nothing of it. As in Redis, a scan still shows the order of some names' hashes.

**Test.** `the_order_of_a_scan_outlives_a_worker_and_is_secret_but_random_draws_are_new` in the worker's tests.

**Cost.** None.

**An independent attempt to break it.** It found no way to be told the seed. A cursor shows about 17 to 30 bits of a chosen name's XXH3, which is not a cryptographic hash, so a holder of the password might work the seed out with a long search. That is [C12](bug-C12-cursors-give-away-the-seed.md).
