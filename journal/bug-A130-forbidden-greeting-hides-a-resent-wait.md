# A130. For a user who may not run `CLIENT` or `INFO`, a resent wait confirms a lost write

An independent check found it. It is a sibling of [A97](bug-A97-resent-wait-confirms-lost-write.md).

**How it showed.** ioredis logged in as a user with `~* +@read +@write +waitaof`, and repeated a wait after its connection broke. The wait gave 1, though a rollback had taken its write (P39).

**Cause.** The gateway knows a library by its `CLIENT SETINFO` or its bare `INFO`. Both got `NOPERM` before they were looked at, and libraries ignore that error. So every rule that depends on the library was off, also those for redis-py and go-redis.

**Fix.** They are still refused, but the gateway notes what they say. That costs nothing.

**Since then** [the fast ports refuse such a wait](720-a-wait-never-speaks-for-memory.md), so this fix is gone. A148's case guards the scene.
