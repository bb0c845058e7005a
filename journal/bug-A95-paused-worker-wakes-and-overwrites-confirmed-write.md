# A95. A machine wakes from a pause or a cut, and runs an abandoned `SET` over a later confirmed one

The independent check of ports found it on 3dcb6e1e.

**How it shows.** A machine that was paused wakes up, and carries an abandoned SET to its shard's new owner, over a later write that was confirmed.

Promise: P16, pausing a node "may cost time, but never a right answer". P36 and P85: an answer on the durable cluster port is final. The contract lets a resent command run twice, "as with Redis Cluster". But Valkey's cluster keeps the later value, and here the worker can tell: its lease has run out, and its client has hung up.

Trigger: one machine pauses for longer than redis-py's timeout of 5 s. RedisCluster, with default settings, sends SET k old to it, gives up, resends it to the new owner, and then sets k to new. Both calls return True. Seconds later the key holds old.

**Cause.** The woken gateway takes what is in its socket as new input, and admits it by the view that it had before the pause (`admit_slot`, gateway/src/cluster/mod.rs). A command that has started then "follows its shard". `may_be_given_up` (gateway/src/silence.rs) counts a silence only if a reply was already owed when it began.

**Fix.** After a [gap](352-gaps.md), a gateway reads each connection to its end, and neither starts nor resends a write without a token for a client that has hung up.

**Test.** `A95_a_paused_worker_wakes_and_overwrites_a_confirmed_write.py` in `tests/bugs/cases`. Also those of `crates/gateway/tests/gateway/gaps.rs`.

**Cost.** A client that only half-closes its connection, as `nc -N` does, gets `INDOUBT` for its writes around a gap.
