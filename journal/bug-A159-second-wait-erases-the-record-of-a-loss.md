# A159. A second wait makes a gateway forget a lost write, and a late repeat then confirms it

An independent check found it on 78e3718b. It is a way to [A148](bug-A148-late-resent-wait-confirms-lost-write.md) that is not among those listed as left: one client, one address and one gateway.

- **Promise:** P39 and P18. A148's entry says that its case "gets `ERR`, however late it comes".
- **Trigger:** replies stop reaching default ioredis on the fast port, while its requests still get through. A rollback takes an answered `SET`, and the wait's `ROLLBACK` is never heard. Another task then sends a wait on that connection, which breaks. The next connection gets through 65 s later.
- **How it shows:** the application gets `OK` and `[1, 0]` for the lost `SET`.
- **Cause:** `start_wait` (crates/gateway/src/plain/parted.rs:101) takes a later wait as proof that the client has been told. These libraries share a connection between tasks, and send without having read.
- **Proposed fix:** never forget a loss for that reason. The documented cost, one more `ERR` for each such connection, already covers it.
- **Repeated:** 2 of 2. It holds with no second wait, and if that is sent before the rollback.

**Fix.** As proposed. The gateway's test had required the forgetting, and now forbids it.

**Since then** [the fast ports refuse such a wait](720-a-wait-never-speaks-for-memory.md), so this fix is gone. A148's case guards the scene.
