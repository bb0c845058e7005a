# Prometheus rules for one cluster, scraped as the job `tidemark`. docs/monitoring.md says what to
# do about each. Check them with `promtool test rules deploy/alerts.test.yml`.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNoLeader
        expr: max(tidemark_leader) == 0 or absent(tidemark_leader)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No coordinator leads, so nothing commits and no request is answered.

      - alert: TidemarkShardOutOfService
        expr: count(tidemark_shard_serving == 0) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shards out of service: {{ $value }}. `tidemark status` says why."

      - alert: TidemarkDiskStalled
        expr: max(tidemark_shard_stalled_seconds) > 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A disk is holding the commit point back. `tidemark top` says which.

      - alert: TidemarkShardReadOnly
        expr: count(tidemark_shard_read_only == 1) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards refuse writes, because their disks are full or failing"

      - alert: TidemarkArchiveBehind
        expr: max(tidemark_archive_lag_seconds) > 60
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The archive is over a minute behind. `tidemark status` says why.

      - alert: TidemarkStandbyStalled
        expr: max(tidemark_standby_stall_seconds) > 60
        labels: {severity: page}
        annotations:
          summary: The standby has got no cut for a minute. See that `tidemark restore --follow` runs.

      - alert: TidemarkMemoryFull
        expr: max by (node, worker) (tidemark_worker_memory_full) == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Worker {{ $labels.worker }} of node {{ $labels.node }} is at its memory limit, and refuses writes. Delete keys, raise `max_memory` or add a node."

      # These two counts move between nodes, and are absent in an outage. So each is joined up, and
      # keeps its last value meanwhile.
      - record: tidemark:rollbacks:last
        expr: max(tidemark_rollbacks_total) or last_over_time(tidemark:rollbacks:last[1d])

      - record: tidemark:failed_chains:last
        expr: max by (shard) (tidemark_shard_failed_chains_total) or tidemark:failed_chains:last

      - alert: TidemarkRollback
        # Prometheus may have been down too.
        expr: tidemark:rollbacks:last > last_over_time(tidemark:rollbacks:last[1d] offset 10m) or delta(tidemark:rollbacks:last[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The cluster rolled back. The leading coordinator's log gives the cause.

      - alert: TidemarkChainStepFailed
        # Not `increase`: the count is durable, and if a rollback lowers it, that is no reset.
        expr: sum(clamp_min(delta(tidemark:failed_chains:last[1h]), 0)) > 0
        labels: {severity: page}
        annotations:
          summary: A step of a chain failed on the data. Its worker's log has the chain, to be repaired by hand.

      - alert: TidemarkChainUnfinished
        expr: max(tidemark_shard_oldest_chain_seconds) > 10
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A chain has waited for over ten seconds. `tidemark status` says which shards cannot take writes.

      - alert: TidemarkCopiesMissing
        expr: count(tidemark_shard_copies < tidemark_shard_copies_wanted) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Shards with too few copies: {{ $value }}."

      - alert: TidemarkUnhealthy
        # Some problems show nowhere else, such as a leader that is doing without etcd.
        expr: max(tidemark_healthy) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The cluster has not been healthy for ten minutes. `tidemark status` says why.

      - alert: TidemarkCopyLagging
        expr: max by (copy) (tidemark_copy_lag_bytes) > 16 * 1024 * 1024
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.copy }} is not keeping up with its copies."

      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TidemarkProcessKeepsDying
        expr: increase(tidemark_process_restarts_total[10m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.process }} on {{ $labels.instance }} keeps being restarted."

      - alert: TidemarkSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_commit_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: One commit in a hundred takes over 250 ms.

      - alert: TidemarkSlowReplies
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_reply_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: One reply in a hundred takes over 100 ms, with any wait for its commit.

      - alert: TidemarkSlowWorkers
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_execute_seconds_bucket[5m]))) > 0.005
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: One request in a hundred takes over 5 ms to be answered from memory.
