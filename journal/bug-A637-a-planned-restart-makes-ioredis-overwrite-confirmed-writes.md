# A637. With no fault, `tidemark restart` makes default ioredis commit without its `WATCH`

**Fixed.** An independent review of the contract's limits found it.

- **How it showed:** three rounds of `tidemark restart` lost 27 to 72 of about 330 confirmed additions.
- **Cause:** a stop closed a connection between its `WATCH` and its `MULTI`. ioredis sent the transaction on a new one.
- **Fix:** a stop, or `CLIENT KILL`, ends a connection only between watches. A transaction that comes too late to run is refused on its own connection. [Breaks remain a limit](1031-what-a-stock-client-repeats-or-loses.md#a-watch), and so does a watch that is idle for all 9 s.
- **Cost:** a connection that leaves a watch open holds its node's stop for 9 s.
- **Tests:** the case of A637, `a_connection_ends_only_between_watches` and the two tests behind it.
