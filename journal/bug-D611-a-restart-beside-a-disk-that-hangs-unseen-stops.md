# D611. A hung disk stays `healthy` and ready, so `restart` stops all service

**Fixed.** An independent tester of the operator's tools found it in 0.4.0.

**How it showed.** In an idle cluster, a node whose disk hung stayed ready and the cluster `healthy`. `tidemark restart` then stopped another node, and with it all service.

**Cause.** The leader knew of the failing trial write, but spoke only once a shard had too few disks left.

**Fix.** A copy on such a disk does not work, for status as for placement, and is replaced after ten seconds. Its node is not ready, and nor is one that ought to be a witness and does not answer.

**Cost.** None.

**Test.** The story `a_disk_that_hangs_in_an_idle_cluster_shows_and_gets_no_shard`. The simulator now makes trial writes.
