# B116. GLIDE loses its `WATCH` if it lists the slots again after a move

The independent check of ports found it on 3dcb6e1e.

**How it shows.** A transaction runs although its watched key has changed, if its shard moves and the client then lists the slots by itself.

Promise: P78, "EXEC runs only if what was read under WATCH still holds, through rollbacks, restarts and moves", which P85 extends to the cluster ports. GLIDE works unmodified.

Trigger: a buyer with a GLIDE client of its own does WATCH stock, and GET stock (1). Someone else buys the last one. The shard moves, and GLIDE's periodic check sees that. The buyer does MULTI, DECR stock, EXEC. The check comes every 60 s by default, and here every second, though GLIDE still takes about 20 s to act.

**Cause.** A watch belongs to a connection at the old worker, and `CLUSTER SLOTS` names the new one while that watch is open. GLIDE sends MULTI..EXEC straight there, on a connection that watches nothing. No MOVED is involved, so forwarding does not cure it. A Valkey cluster does the same. The new worker cannot tell this from another client's unwatched transaction, but the slot could stay listed at the old one while a watch is open. So the drain may wait here until the EXEC has been answered.

**Fix.** A watch at a shard's former owner is [posted](353-postings.md) at the new one. That refuses an unwatched transaction on the slot from what may be the same client.

**Test.** `B116_a_client_that_lists_the_slots_again_loses_its_watch.py` in `tests/bugs/cases`. Also `a_transaction_is_refused_if_its_client_has_left_a_watch_at_the_former_owner`.
