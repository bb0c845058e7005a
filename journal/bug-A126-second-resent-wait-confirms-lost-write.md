# A126. Of two waits that ioredis resends, the second confirms a lost write

An independent check of the clients found it.

- **How it showed:** two tasks shared one default ioredis client. Each had a `SET` answered by a machine that was cut off, and then sent a wait. ioredis repeated both on a new connection. The first got `ERR`, and the second `[1, 1]`, though its write was lost (P39).
- **Cause:** the fix for A97 took only a connection's first wait for a possible repeat.
- **Fix:** if that one fails, so does every wait that arrives within 250 ms of it.
- **Cost:** a new wait in that time fails too. Two tests that sent one at once now let it pass first.
- **Not changed:** on an unbroken connection only the first wait is told of a loss, as the contract says.

**Since then** [the fast ports refuse such a wait](720-a-wait-never-speaks-for-memory.md), so this fix is gone. A148's case guards the scene.
