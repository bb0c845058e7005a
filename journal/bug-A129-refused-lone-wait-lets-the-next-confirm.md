# A129. A resent wait with nothing before it lets the next one confirm a lost write

An independent check found it. It is a sibling of A97 and A126.

**The promise.** P39: `WAITAOF` gives 1 only if the earlier writes survive. `clients/stock/README.md`: a wait "that is sent again behind other commands covers the whole cluster".

**How it shows.** Two tasks share a default ioredis client. Each has a `SET` answered by a machine that is cut off. One then sends `WAITAOF`, and the other any data command and `WAITAOF`.
The machine restarts, and ioredis repeats those three. The first wait gets `ERR this connection has sent no write`. The second gets `[1, 1]`, though its `SET` is lost. It does so every time.
This is the usual order, since a wait is what holds up a connection's replies, and so is the first unanswered command.

**The cause.** `start_wait` (`crates/gateway/src/plain/parted.rs`) took `may_be_resuming`, and then returned `NothingToAwait` before it had probed, doubted or set `repeats_until`.
So the next wait was judged as an ordinary one.

A blocking command among the repeats did the same. Its wait for data passed for the pause that ends them, though a repeated wait still lay behind it.

**The fix.** Only a wait that is really started takes the flag, and no pause is counted while a command is blocked.

**The cost.** A connection that does nothing but block never pauses, so its first wait covers the whole cluster.

**Since then** [the fast ports refuse such a wait](720-a-wait-never-speaks-for-memory.md), so this fix is gone. A148's case guards the scene.
