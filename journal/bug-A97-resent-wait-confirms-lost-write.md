# A97. Default ioredis resends a wait, which confirms a lost write

**Who found it.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: `WAITAOF` gives 1 only if the client's earlier writes survive (P39), and confirmed data is never lost (P18). The contract calls this a limit (A32).

Trigger: two copies, mirrors. Default ioredis on the fast port calls `Promise.all([set(a), set(b), waitaof(1, 0, 0)])`, just as its machine is cut off from the others. That machine has `a`'s shard, and answers the first SET. It is then restarted. ioredis reconnects unseen, and resends the other two. The application gets OK, OK and [1, 1], and `a` is lost.

**Cause.** A wait covers only its own connection, and is refused only if that has sent no data command at all.

**Fix.** If a library that repeats in this way opens a connection with a wait among its first commands, that wait covers every shard. It is refused if the gateway has just learned of a rollback. [391](391-a-wait-that-may-be-a-repeat.md) says why no rule can be exact, and what is left.

**Test.** `A97_a_resent_wait_confirms_a_lost_write.py` in `tests/bugs/cases`. Also `a_first_wait_that_may_be_a_repeat_…` (two) in the gateway's `parted.rs`.

**Cost.** Such a wait visits every shard. For a minute after a rollback it gets an error, though mostly nothing of its client's was lost.

**This eased a check.** A run of `tidemark chaos` flagged a wait that was refused at once, six seconds after the last fault. We infer that it was this refusal, so the stock clients' proxy no longer records it.
That was too loose, and [the check is back](510-eased-checks-put-back.md#closed-connections-and-refused-waits).
