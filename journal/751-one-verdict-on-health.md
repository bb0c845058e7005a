# One verdict on health, and `/ready`

`status`, `/health`, the page and the `healthy` metric each had their own inputs, and only `status` saw a dead node whose shards had moved (B188). No probe suited a load balancer (D235).

| Option | Verdict |
| --- | --- |
| Each probe asks every supervisor | A million requests for each round of probes at 1,000 nodes |
| The leader calls the cluster unhealthy while any member is down | A dead node that was deleted from the config, and never drained, would keep it unhealthy for ever |
| The leader says which nodes are up, and the asker holds that against its config | Chosen. The set travels as runs of ids, so it is a few bytes |

`Report::new` judges processes and shards for all four. `status` adds the supervisors that do not answer, and the other three add the nodes that the leader does not hear.
A supervisor reads its config file again for each verdict. With the one that it started on, it would miss a deleted node until it was restarted, while `status` said healthy.

**What still differs.** Another node's stopped supervisor or standby coordinator shows only in `status`, and at that node. The leader hears of those only in some configurations.

`/ready` comes from the same answer. It ignores a gateway's trouble with one worker, and copies of a shard that is loading. Either would take every node out of the load balancer for one node's fault.

**Tests that changed.** The page's test of a lost zone expects one more kind of problem, the silent nodes. The cases of E202 and D200 lost their marks.
