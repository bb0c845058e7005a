# D724. go-redis, Jedis and Lettuce stay halted on the session port

**Fixed.** [A trial](943-go-redis-leaves-a-halt.md) had shown it for go-redis, and a review of the journal listed it.

- **How it showed:** after one stall, each call that drew the halted connection failed, for ever.
- **Cause:** only libraries that had been tried were helped out of a halt.
- **Fix:** go-redis and Jedis get the invalid reply that redis-py gets. Lettuce may not write, so it gets a new session on its connection, which asks nothing of the library ([1030](1030-node-redis-needs-a-session.md)).
- **Not run:** Jedis, which could not be installed. By its source, an unknown type of reply raises `JedisConnectionException`, after which a pool drops the connection. go-redis was run in the trial.
- **Cost:** up to two more calls fail. GLIDE's standalone client and unknown libraries still stay halted until `SESSION RESET`.
- **Tests:** `only_known_libraries_are_sent_invalid_replies`, and `a_library_that_may_not_write_goes_on_reading_on_the_same_connection`.
