# E69. The settings for node-redis could end the caller's program

**Found by** an independent check of P72, with node-redis 6.4 and a real cluster behind a proxy.

**How it showed.** The connection broke during `SESSION BEGIN`, and Node exited with `Unhandled 'error' event`. Nothing was lost or run twice.

**Cause.** The `connect` in [the stock clients' page](../clients/stock/README.md) gives the client to its caller only after that command, so nobody could yet listen for its errors.

**Fix.** It listens from the start, and the failure reaches the caller as a rejected promise.

**Test.** `test_a_break_while_node_redis_asks_for_a_session_does_not_end_the_program`, in `clients/stock/test_settings.py`, runs the page's code. It failed before the fix.

**Cost.** None.

**An independent attempt.** A second reader suspected the settings for the other two ports. They were run against a closed port and a broken handshake, and the caller could catch both.
