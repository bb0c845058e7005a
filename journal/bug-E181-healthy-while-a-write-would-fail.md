# E181. `status` says healthy while a write would fail

An independent check asked that `healthy` imply that a write commits through every gateway. We then showed on real processes that it did not.

**How it showed.** Four idle machines, of which two lose each other's large packets. `status` had no problem, and two gateways then confirmed six writes of eight. The same went for an idle shard whose only disk hung.
By reading, so it did for a gateway that hung, or that could reach no worker.

**Cause.** The leader learned of a bad path or disk only from requests that had already failed, and of a gateway only if that could still complain.

**Fix.** Each gateway probes the owners of shards, and keeps reporting to the leader. Each node tries a write to its disk every second. The status names whichever has failed for two seconds. [The options](581-healthy-through-every-gateway.md).

**Tests.** The two cases `E181_*` in `tests/bugs/cases`, and the stories in `idle_gateways.rs`.

**Cost.** A gateway sends up to 16 probes of 9 KB a second, and two in a cluster with more owners. A node syncs its disk once a second. A new gateway is healthy only once it has reported.
