# B119. `PUBSUB SHARDCHANNELS` is refused as unknown

A comparison with Valkey's cluster, through GLIDE, found it.

**Cause.** Keywords were compared in a buffer of 12 bytes, and this one has 13.

**Fix.** The buffer has 16.

**Test.** `the_masters_together_tell_of_an_expiry_once_and_count_a_subscriber_once`.
