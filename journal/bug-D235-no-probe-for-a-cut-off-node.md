# D235. No probe tells a load balancer that a node is cut off

It was found on 17b4b48b.

**How it shows.** `/live` passed on a node where every command failed, and `/health` failed on those that served.

**Cause.** One probe was about a node's processes, and the other about the whole cluster.

**Fix.** `/ready` ([751](751-one-verdict-on-health.md)).

**Test.** `D235_no_probe_tells_a_load_balancer_that_a_node_is_cut_off.py` in `tests/bugs/cases`.
