# B119. `PUBSUB SHARDCHANNELS` is refused as unknown

A developer found it, by running GLIDE beside Valkey's cluster.

**Cause.** Keywords were compared in a buffer of 12 bytes, and this one has 13.

**Fix.** The buffer has 16.

**Test.** `the_masters_together_tell_of_an_expiry_once_and_count_a_subscriber_once`.
