rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a change of leader is neither an outage nor a rollback
    interval: 15s
    input_series:
      - {series: 'tidemark_leader{instance="a"}', values: 1x20 0x20}
      - {series: 'tidemark_leader{instance="b"}', values: 0x20 1x20}
      - {series: 'tidemark_rollbacks_total{instance="a"}', values: 4x20 stale}
      - {series: 'tidemark_rollbacks_total{instance="b"}', values: _x21 4x20}
    alert_rule_test:
      - {eval_time: 6m, alertname: TidemarkNoLeader}
      - {eval_time: 6m, alertname: TidemarkRollback}

  - name: a rollback is noticed even if the leader died with the worker
    interval: 15s
    input_series:
      - {series: 'tidemark_rollbacks_total{instance="a"}', values: 4x20 stale}
      - {series: 'tidemark_rollbacks_total{instance="b"}', values: _x21 5x20}
    alert_rule_test:
      - eval_time: 6m
        alertname: TidemarkRollback
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The cluster rolled back. The leading coordinator's log gives the cause.

  - name: a shard that stays out of service pages, and one that is only restarting does not
    interval: 15s
    input_series:
      - {series: 'tidemark_shard_serving{shard="0"}', values: 1 0 1x10}
      - {series: 'tidemark_shard_serving{shard="1"}', values: 1x4 0x10}
    alert_rule_test:
      - {eval_time: 45s, alertname: TidemarkShardOutOfService}
      - eval_time: 2m
        alertname: TidemarkShardOutOfService
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "Shards out of service: 1. `tidemark status` says why."

  - name: a cluster that serves and stays unhealthy is noticed, across a change of leader
    interval: 15s
    input_series:
      - {series: 'tidemark_healthy{instance="a"}', values: 1x4 0x15 stale}
      - {series: 'tidemark_healthy{instance="b"}', values: _x21 0x40}
    alert_rule_test:
      - {eval_time: 9m, alertname: TidemarkUnhealthy}
      - eval_time: 12m
        alertname: TidemarkUnhealthy
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The cluster has not been healthy for ten minutes. `tidemark status` says why.

  - name: a failed step pages once, whoever leads, and an old one does not
    interval: 15s
    input_series:
      - {series: 'tidemark_shard_failed_chains_total{instance="a",shard="0"}', values: 3x20 stale}
      - {series: 'tidemark_shard_failed_chains_total{instance="b",shard="0"}', values: _x21 3x10 4x300}
    alert_rule_test:
      - {eval_time: 7m, alertname: TidemarkChainStepFailed}
      - eval_time: 9m
        alertname: TidemarkChainStepFailed
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A step of a chain failed on the data. Its worker's log has the chain, to be repaired by hand.
      - {eval_time: 75m, alertname: TidemarkChainStepFailed}

  - name: a chain that stays unfinished pages, and one that outlasts a restart does not
    interval: 15s
    input_series:
      - {series: 'tidemark_shard_oldest_chain_seconds{shard="0"}', values: 0 12 0 0 15+15x10}
    alert_rule_test:
      - {eval_time: 45s, alertname: TidemarkChainUnfinished}
      - eval_time: 2m
        alertname: TidemarkChainUnfinished
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A chain has waited for over ten seconds. `tidemark status` says which shards cannot take writes.

  - name: a worker at its memory limit pages, whoever leads, until it has room
    interval: 15s
    input_series:
      - {series: 'tidemark_worker_memory_full{instance="a",node="2",worker="0"}', values: 0x4 stale}
      - {series: 'tidemark_worker_memory_full{instance="a",node="2",worker="1"}', values: 0 0 1 1 1 stale}
      - {series: 'tidemark_worker_memory_full{instance="b",node="2",worker="1"}', values: _x5 1 1 0x4}
    alert_rule_test:
      - {eval_time: 15s, alertname: TidemarkMemoryFull}
      - eval_time: 75s
        alertname: TidemarkMemoryFull
        exp_alerts:
          - exp_labels: {severity: page, node: "2", worker: "1"}
            exp_annotations:
              summary: Worker 1 of node 2 is at its memory limit, and refuses writes. Delete keys, raise `max_memory` or add a node.
      - {eval_time: 3m, alertname: TidemarkMemoryFull}

  - name: an archive that stays a minute behind pages, and one that catches up after a failover does not
    interval: 15s
    input_series:
      - {series: 'tidemark_archive_lag_seconds{instance="a"}', values: 1 70 1 1 stale}
      - {series: 'tidemark_archive_lag_seconds{instance="b"}', values: _x4 15+15x12}
    alert_rule_test:
      - {eval_time: 30s, alertname: TidemarkArchiveBehind}
      - eval_time: 4m
        alertname: TidemarkArchiveBehind
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The archive is over a minute behind. `tidemark status` says why.
