# A810. A cancelled blocking pop takes a job, once an asyncio process has forked

**Fixed.** An independent tester of the libraries found it.

- **How it showed:** a consumer that had used a `ProcessPoolExecutor` cancelled its `BLPOP` and closed its client. A job that was confirmed a second later was popped for nobody.
- **Cause:** the library only closed its descriptor. The child had a copy, so the gateway saw no hang-up. If the parent was killed, the blocking client lost a job in the same way.
- **Fix:** a forked child puts an unconnected socket in the place of each of the library's. asyncio also shuts a connection down before it closes it, as the blocking client did.
  A connection that was being set up during a fork is made again ([1060](1060-the-libraries-connections.md)).
- **What is left:** a parent that is killed still leaves a pop behind if C code forked without Python's hooks, or if forks came during four set-ups in a row.
- **Tests:** the case of A810, `test_a_killed_consumer_hangs_up_though_its_child_lives` and the two tests after it.
