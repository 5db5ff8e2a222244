# For "promtool test rules". A node's series go stale at the first scrape that fails.
rule_files: [../alerts.yml]
evaluation_interval: 15s
tests:
  - name: every node stops after 2 minutes, and a gateway stays up
    interval: 15s
    input_series:
      - {series: 'up{job="lately", instance="gateway"}', values: 1x40}
      - {series: 'up{job="lately", instance="n1"}', values: 1x8 0x31}
      - {series: 'lately_map_version{job="lately", instance="n1"}', values: 7x8 stale}
    promql_expr_test:
      - {expr: 'ALERTS{severity="page"}', eval_time: 2m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{severity="page", alertstate="firing"})'
        eval_time: 3m30s
        exp_samples: [{labels: '{alertname="LatelyClusterDown"}', value: 1}]

  - name: a failover pages nobody, and the loss of all of a shard's nodes does, though no copy is left to wait
    interval: 15s
    input_series:
      - {series: 'lately_map_version{job="lately", instance="n1"}', values: 7x40}
      - {series: 'lately_shards{job="lately", instance="n1"}', values: 12x40}
      - {series: 'lately_primaries{job="lately", instance="n1"}', values: 5x4 5 9x34}
      - {series: 'lately_primaries{job="lately", instance="n2"}', values: 4x4 stale}
      - {series: 'lately_primaries{job="lately", instance="n3"}', values: 4x20 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{severity="page", alertstate="firing"}[5m])', eval_time: 5m, exp_samples: []}
    alert_rule_test:
      - alertname: LatelyShardsWithoutPrimary
        eval_time: 6m30s
        exp_alerts:
          - exp_labels: {job: lately, severity: page}
            exp_annotations: {summary: "4 shards, counting the catalog, have no primary among the nodes that answer. Run lately status."}

  - name: a rebalance pages nobody, and a consumer that stays away does
    interval: 15s
    input_series:
      - {series: 'lately_stream_lag_seconds{job="lately", instance="n1", stream="payments"}', values: 1x4 15 1x10 15+15x20}
    alert_rule_test:
      - {alertname: LatelyStreamBehind, eval_time: 4m, exp_alerts: []}
      - alertname: LatelyStreamBehind
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: lately, stream: payments, severity: page}
            exp_annotations: {summary: "The stream payments is 4m 0s behind, so answers lack its newest events. Check its consumers."}

  - name: one burst of late records warns, however busy the topic
    interval: 1m
    input_series:
      - {series: 'lately_consumer_late_records_total{job="lately", instance="c1"}', values: 0x9 60x50}
    alert_rule_test:
      - {alertname: LatelyLateRecords, eval_time: 9m, exp_alerts: []}
      - alertname: LatelyLateRecords
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: lately, severity: warn}
            exp_annotations: {summary: "Records reached a topic too late to count, and are in its dead-letter topic. Load them, as docs/kafka.md shows."}

  - name: a backup soon after an import warns nobody, and none for an hour does
    interval: 1m
    input_series:
      - {series: 'lately_shards_changed_since_backup{job="lately", instance="n1"}', values: 4x29 0x9 1x70}
    alert_rule_test:
      - {alertname: LatelyBackupOutdated, eval_time: 90m, exp_alerts: []}
      - alertname: LatelyBackupOutdated
        eval_time: 105m
        exp_alerts:
          - exp_labels: {job: lately, severity: warn}
            exp_annotations: {summary: "The newest backup is older than the last import, repair, erasure or schema change, which a restore would undo. Run lately backup."}
