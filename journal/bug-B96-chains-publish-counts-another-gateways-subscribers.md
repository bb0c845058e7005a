# B96. `PUBLISH` counts the wrong subscribers in a chain, or in a function on the direct path

The independent check of chains, scripts, queues and messages found it on 3dcb6e1e, and so did that of ports.

**How it shows.** Promise: "`PUBLISH` counts this gateway's subscribers" (docs/clients.md, Messages), and a chain's "reply has each command's reply".

Trigger: no fault. Gateway 0 has three subscribers, and gateway 1 has none. A `PUBLISH` in a chain gives the count of whichever gateway last sent that shard an ordinary request, or 0 if none has. So a caller is told that nobody heard it when three did, or the reverse.

**Cause.** Only `run_commands` (crates/worker/src/shard/execute.rs) sets `changes.publisher`. `execute_step` (shard/steps.rs) uses what was left there.

**Fix.** The direct path's client has its process's id. A chain's steps carry the process that waits for it, and every request and step sets its own.

**Test.** `B96_chains_publish_counts_another_gateways_subscribers.py`, `B96_a_functions_publish_counts_nobody_on_the_direct_path.py` in `tests/bugs/cases`. Also `a_functions_publish_counts_its_workers_subscribers` and `a_chains_publish_counts_its_gateways_subscribers_and_a_routed_tokens_counts_all`.
