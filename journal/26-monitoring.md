# 26. Monitoring that the hot path does not pay for

**Problem.** Operators need reply and commit latency, lost operations, and an answer to "which shard is holding the commit
point back". At millions of operations a second, a clock read and a histogram for each are not free. The options below were
argued, not measured. [50](50-adoption-gaps.md) has since replaced the probe, and counts what dies with a worker.

**Latency.** Workers could time requests, but a worker queues nothing: a request that is held back waits in the client, so a
worker's histogram would look best exactly when things are worst. Gateways see only Redis clients. So each node's supervisor
is a client itself. Ten times a second it reads a key on the next shard and waits for the commit. That sees every cause of
delay and costs the servers ten operations a second. It is too sparse for a p99.9, and does not pass through a gateway. A read
opens a version, so the probe runs only while `/metrics` is being scraped; otherwise no cluster would ever be idle.

**Lost operations.** Only a session knows what it lost, and native sessions live in the application. A shard counts what it
undoes, with one subtraction for each version. What died with a worker is counted by nobody, and the metric's name says
"undone" for that reason.

**Who exports the shards.** If every node did, each scrape would fetch the whole status from the coordinator, and that grows
with the square of the cluster. Only the leader's node does. So those series move when the leader does, and a plain
`increase()` would miss a rollback that came with a change of leader. The rule joins the series first, and
`deploy/alerts.test.yml` has that case.

**The port.** It is plain HTTP, so it must never be sent the password. Its token is derived from the peer secret and opens
nothing else.

**`tidemark top`.** The shard with the lowest persisted version is the obvious suspect, but an idle shard's number says
nothing. It goes by causes instead: a silent worker, then the longest wait for a disk. If neither is found, and what was
persisted a second ago is still not committed, it points at the coordinator's store.
