# D22. With one copy, a lost disk keeps the other node's shards out for good

**How it showed.** In an attempt to break [A1](bug-A1-old-disk-votes.md)'s fix. Two nodes lost power, and one came back empty. 253b789 served the other's shards.
Now `status` said to run `tidemark rewind`, and that refused, since the lost shards' logs did not reach the store. Nothing could read the data that was left.

**Cause.** With one copy a claim needs both of two witnesses, and neither empty. `rewind` waives that, but required every log.

**Fix.** With one copy, `rewind` and the coordinator's check of the logs pass over a shard whose only disk has neither a shard nor a mark, as long as some other shard
is left. The command names those shards. They stay out of service, and serve again if the disk is put back.

**Test.** `with_one_copy_a_rewind_lets_one_of_two_nodes_serve_when_the_others_disk_is_lost` (`procedures.rs`).

**Cost.** It still takes an operator, and ends every session. No rule can tell this from an old store beside a witness that lagged.

**An independent attempt to break it** was by reading, and found nothing. A shard that is passed over keeps its committed position, so the empty disk cannot serve it as empty.
