# B131. A second `WATCH` at the new owner hides the first

An independent check found it. It is a sibling of B128, and the release before that fix has it too.

**The promise.** P78: "`EXEC` runs only if what was read under `WATCH` still holds, through rollbacks, restarts and moves", which P85 extends to the cluster ports.

**How it shows.** Default GLIDE or ioredis does `WATCH stock` and `GET stock`, which gives 1. Someone else buys the last one. The key's node is stopped cleanly, or lost.
The client goes on with `WATCH price`, `GET price`, `MULTI`, `DECR stock` and `EXEC`, all in one slot. The transaction runs, and the stock is -1, every time and in both libraries.
Without the second `WATCH` it gets `EXECABORT`.

**The cause.** `await_stray_watches` (`crates/gateway/src/cluster/stray_watches.rs:124`) does not look for strays if the connection has any posted watch of its own.
The first watch is posted and could be found. It stays posted, too, so by the code it costs a later transaction an `EXECABORT`.

**Fix.** The shard now checks every transaction of such a library against the watches that its client may have left elsewhere, whether or not it has one of its own. A watched one then gets nil.
[540](540-watches-are-logged.md) has the rule and its costs.

**Tests.** `B131_a_second_watch_hides_the_first.py` in `tests/bugs/cases`, and `a_watch_of_its_own_hides_no_stray`.
