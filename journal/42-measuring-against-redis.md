# 42. Measuring against Redis, on hosts that differ

**Problem.** One commit at 6M a second gave a p99 of 0.9 ms on one 32-vCPU machine and could not keep up on another. A
figure alone says little.

**Choice.** One script, `scripts/performance`, takes every figure. Each is quoted with its commit, with the bare echo from
the same machine, and with how long the vCPUs waited for their host. Noisy runs are kept and marked.

**What misled us.**

- *A closed loop is not Redis's peak.* `--rate 0` got 1.1M to 1.4M a second from Redis, and an open loop got 2.0M. The
  closed loop's p99 was 200 ms or more, so we take it that its operations pile up behind whichever master has paused. We
  quote the higher figure as Redis's peak.
- *The store's size is not the server's.* The store alone takes 463 bytes a player (`--example tidewater`), which is 67% of
  Redis's 687. The resident size of the whole cluster is 628 when idle and 737 under load.
- *The generator's timeline cannot tell shards apart.* After a kill, sessions soon queue behind the dead shards. So the
  script probes each shard through the gateway, with a new session each time, which has nothing to be rolled back.
- *Pipelines are not alike.* In cluster mode `redis-benchmark` sends a pipeline to one master. The gateway must run one
  over many shards in order, since it is one session. Both kinds are reported.
- *`redis-benchmark` cannot hold a token*, so tokens are driven by a loop of our own, beside the same loop without them.
