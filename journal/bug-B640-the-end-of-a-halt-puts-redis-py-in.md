# B640. The end of a halt puts redis-py in another database

**Fixed.** An independent tester of the gateway found it.

- **How it showed:** redis-py had called `select(3)`. After a stall on the session port, it read and wrote database 0.
- **Cause:** the gateway ends a halt by making the library reconnect, and the library sets up only what its settings say.
- **Fix:** the gateway notes the database and user with which a handshake ends, and keeps a connection that differs from those. Libraries that may not write are no longer made to reconnect at all.
- **Cost:** such a connection stays halted until its program sends `SESSION RESET`, as the error says. A `SELECT` that is sent by hand first of all has the bytes of `db=3`, and is still lost.
- **Tests:** the case of B640, and `a_connection_whose_database_or_user_was_changed_by_hand_is_kept`.
