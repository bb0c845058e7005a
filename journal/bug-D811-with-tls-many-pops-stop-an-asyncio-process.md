# D811. With TLS, many blocked pops stop an asyncio process for good

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** with redis-py 7, none of 600 consumers got a job in 55 s, and the event loop stood still for up to 18 s.
- **Cause:** each connection made its own TLS context, which takes 30 to 50 ms on the loop. Together they outlasted their timeouts, so all were made again.
- **Fix:** a URL's connections share a context, also in the blocking client. asyncio sets up at most 64 to a server at once ([1060](1060-the-libraries-connections.md)).
  All 600 now have their jobs in 7 s on a very busy machine, and the longest stall is 0.7 s.
- **Cost:** renewed certificates are read up to 2 s later.
- **Test:** the case of D811.
