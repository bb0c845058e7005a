# E96. Pipelines on a worker's port stalled it for seconds

**Fixed,** before any release. Eight connections each sent 1,500 `LPOS` on a list of 24,000 to the key's own worker. Another client's `INCR` waited 1.6 s, against 0.14 s when the same load came through a gateway.

**Cause.** A turn may do about 50 ms of short commands. The direct path hands the worker up to 64 rounds in one turn, and each round began with a new budget.

**Fix.** Rounds of one turn share the budget. The same `INCR` then waited 0.04 s.

**Test.** `a_hosted_gateways_rounds_share_one_turns_bound_on_work`.
