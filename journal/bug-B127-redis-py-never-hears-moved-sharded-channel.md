# B127. After a move, redis-py's `SSUBSCRIBE` is confirmed, and never hears anything

An independent check of the clients found it.

- **Promise:** P82 (a subscriber gets each message that is published after its subscription was answered, or is disconnected), P85 and P243 (redis-py and GLIDE work unmodified).
- **Trigger:** no fault. A client has listed the slots, and shards then move off workers that keep others, as when a node joins or a drain is undone. Default redis-py *then* subscribes to 24 sharded channels.
  All are confirmed, and the 7 that moved hear nothing. It is given a `sunsubscribe` for each, but subscribing again goes the same way, however often. Earlier subscriptions stay dead too.
  GLIDE's earlier subscriptions were still deaf 20 s after the move, and its new `ssubscribe` calls timed out. ioredis and node-redis recover.
- **Cause:** B92's fix. A former owner confirms the subscription and ends it at once (crates/gateway/src/pubsub.rs:76-82), and counts on the client to list the slots then. These two libraries do that after `MOVED`, which Valkey gives here, and which no command of theirs gets any more.
- **Repeated:** 3 of 3 at b27e8722. Control (no move) 0 of 1.

**Fix.** redis-py, valkey-py and GLIDE keep their sharded subscriptions at a former owner, and may make new ones there. Any other client gets what Valkey gives: `sunsubscribe` as the shard leaves, and `MOVED` afterwards.
In a trial, redis-py and GLIDE each heard all of 48 channels once, for 30 s after a move, whether or not they listed the slots.

No rule for all clients was as good. Keeping every subscription makes ioredis hear twice (B92). `MOVED` alone leaves earlier subscribers deaf. Closing their connections loses messages on channels that did not move.

**Test.** `B127_redis_py_never_hears_a_sharded_channel_that_has_moved.py` in `tests/bugs/cases`.
