# 50. Real latencies, lost operations, an atomic restore, and who holds the token key

Five gaps that a studio would have met in its first week. Options were only argued, unless a figure is given.

**Latency.** The metrics came from a probe ([26](26-monitoring.md)), which said nothing of a slow gateway, a hot shard or a
large command. A worker cannot time requests either, since they wait in the client. So the client core times them, and gateways
are such clients. It samples by count, so that a stall is weighted by the requests that it delays, and adapts the gap to take
about 128 samples a report. The probe is gone: an idle cluster now has no latency to show.

**Lost operations.** A dead worker's last count is up to 200 ms old, which is longer than all that it loses. Counting when a
session is told misses those that never ask, and counts others at every refusal. But the client sees the shard and version of
every answer. It adds them up, and the recovery cut says exactly which sums were lost. What remains unknowable is the count of
a client that died too. Counts on their way through a worker or leader that dies are also lost; we did not make them durable.

**Measured** on a busy 32-core Xeon VM. The client core alone, by `cargo run --release -p tidemark-client --example round_trip`,
best of three with 256, 1,024 and 4,096 in flight: 105, 99 and 108 ns an operation before, and 106, 105 and 108 after, which is
inside the noise. With a worker killed under `tidemark bench --sessions 3000 --rate 20000`, the bench and the metric each counted
710 lost, of which living workers had undone 547. The median commit was 30.2 ms by the bench, and 30.0 ms by Prometheus.

**Restore.** Writing nodes' files offline was rejected in [35](35-backups.md). A marker key would need every client to look at
it. So the coordinator's record holds the restore's id, and workers serve a link only if it names the same restore, or both name
none. That also shuts out a restore that was paused, replaced and woken. The record has two stages, since the next restore
deletes what it finds: only after a committed check that the closed cluster is empty may its keys be taken for a restore's.

**The token key.** The native client's `export` and `import` need a key. Having a worker sign for it would be the same power by
another road. So gateways now prove the peer secret, and those who prove only the password get a derived key, which gateways do
not accept. The key was not the whole hole: a password could also send a request in any session's name, or release its receipt.
Workers now refuse both. The price is that passing a session between a gateway and a native client takes the peer secret.

**The systemd unit** needed no change. `deploy/test.sh` boots three real systemds in namespaces, and follows the guide on them.

**Hostile clients**, tried by hand. Three hundred that never read and forty with half a command stayed within the gateway's bounds,
and commits went on. But a hundred silent connections held up `/live` for 3.9 s, so the oldest now makes way. By reading: each
repeated `Subscribe` of a few bytes queued a whole view, and now gets nothing.

## Expiry, transactions and the memory limit in the simulator

Half the seeds have registers that expire, and half have twin keys that only transactions touch. The checker treats an expiry
as a write that nobody sent, within bounds set by the clocks' error. A quarter of storms put nodes at their memory limit.

It found one bug, in 10 of the first 213 seeds. A gateway that had no view yet refused `SESSION DO token EXEC`, and left the
connection inside its `MULTI`. In a pool, the next user's commands would have been answered `QUEUED`.

Four more bugs are planted. One, believing `OOM` of a request whose first attempt may yet arrive, went **unnoticed in 10,000
seeds**: the limit must lift between the two attempts. Now the limit flickers and comes with broken links, and 9 seeds of 10,000
show it (`tidemark sim --seeds 10000 --plant "believe OOM of a doubtful request"`, in a debug build). Backups are still not simulated.
