# B6b. `SCAN` never ends with node-redis 4

**How it showed.** node-redis 4 keeps the cursor in a double. From shard 32 on it was rounded down, into the shard before, and the walk went round for ever.

**Cause.** The gateway put the shard above a 48-bit cursor.

**Fix.** A shard's own cursor now takes 17 bits and one for each level of its table. The gateway puts the shard low enough that the whole fits 53 bits.

**Test.** `a_cursor_is_exact_as_a_double` in `gateway/sweep.rs`.

**Cost.** None. With 16,384 shards, a shard's cursor fits up to about a billion keys in that shard.

**An independent attempt to break it.** Every cursor of the walks for B6a was below 2^53. It found nothing wrong in the encoding, by reading.
