# D124. In a stop, one stalled subscriber locks cluster clients out for 10 s

The independent check of ports found it on 3dcb6e1e.

**How it shows.** In a clean stop, one subscriber that has stopped reading costs every other cluster client ten seconds of that worker's slots.

Promise: P48, "nothing that a client sends ... harms another client". CLUSTER SLOTS names an address that answers. docs/operations.md says that at a restart "requests for the node's shards wait". Here they fail, while the gateways' ports serve them.

Trigger: SIGTERM to one of three nodes, with two copies, while a subscriber at its worker's port has 3 MB unread.

**Cause.** `HostedGateway::stop` (node/src/drivers/gateway/hosted.rs) closes the worker's ports at once. But the worker begins to release its shards only after `poll_stopped`, which waits up to 10 s for its slowest client. Meanwhile the cluster sends clients to a closed port.

**Fix.** With two copies or more, the worker releases its shards once its gateway is only waiting for clients. The process stays to deliver their replies.

**Cost.** The rest of a pipeline that paused may find its shard moving, and be refused. With one copy no other node can take the shards, so a slow client still lengthens the restart.

**Test.** `D124_one_stalled_subscriber_locks_cluster_clients_out_in_a_stop.py` in `tests/bugs/cases`.
