# D69. D67 remained if the stopped nodes came back with another number of workers

**Found by** an independent check of the core, on real processes, in three runs of three. The fix of [E54](bug-E54-stop-while-etcd-is-down.md) had caused it.

**How it showed.** In the scene of [D67](bug-D67-last-reports-keep-a-successor-out.md), both nodes started again with one worker in place of two. Nothing committed 40 s later. That breaks P20.

**Cause.** The leader gave up a stopped worker's last version only if that very worker's successor was waiting, and there was none. But every worker of a resized node waits for all of that node's shards.

**Fix.** Any waiting worker of a resized node now counts as the successor (`leader/stops.rs`).

**Test.** `nor_does_it_keep_out_another_worker_of_a_node_that_comes_back_with_a_new_size` in `leader/tests.rs`, which failed before the fix.

**Cost.** That of D67: a rollback after 5 s.
