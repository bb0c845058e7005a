# D7b. `ZRANDMEMBER` on tied scores holds a worker for seconds

**How it showed.** `ZRANDMEMBER key -700000`, on 200 members of 50 KB with one score, held the worker until the cluster rolled back.

**Cause.** Each pick sorted a leaf, and comparing tied members was not counted as work. Any command that needs a leaf's order had the same hole, in a
transaction: `ZRANGE`, `ZSCAN`, `ZPOPMIN`, or a `ZADD` of a short member that splits a leaf of long ones.

**Fix.** A read pays for breaking ties before it breaks them, and a write pays for its leaf's sort once the change is made. `ZRANDMEMBER` fetches its picks in order
of rank, so it sorts each leaf once.

**Tests.** `whatever_orders_long_members_with_tied_scores_pays_for_comparing_them`, and the two that follow it, in `store/src/tests/limits.rs`.

**Cost.** A command on long, tied members reaches the bound on work sooner. Each write also clears and reads one counter.

**An independent attempt to break it.** By reading, a leaf that was left in no order is never remembered, and its request is refused whole. Ranks and ranges by name compare no more than their arguments' lengths.
