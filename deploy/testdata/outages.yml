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
            exp_annotations: {summary: "The stream payments is 4m 0s behind, so answers lack its newest events, and are incomplete. Check its consumers."}

  - name: a lack pages once for all nodes, with both cures
    interval: 1m
    input_series:
      - {series: 'lately_stream_lack_timestamp_seconds{job="lately", instance="n1", stream="payments", field="amount"}', values: _x4 240x5}
      - {series: 'lately_stream_lack_timestamp_seconds{job="lately", instance="n2", stream="payments", field="amount"}', values: _x4 240x5}
    alert_rule_test:
      - {alertname: LatelyStreamLacksValue, eval_time: 2m, exp_alerts: []}
      - alertname: LatelyStreamLacksValue
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: lately, stream: payments, field: amount, severity: page}
            exp_annotations: {summary: "Records of the stream payments lack amount, so the objects that need it are incomplete from 1970-01-01 00:04:00 +0000 UTC. If it is optional, give the consumers --absent amount. If it was renamed, give --rename, and then repair."}

  - name: an ambiguity has its own page
    interval: 1m
    input_series:
      - {series: 'lately_stream_lack_timestamp_seconds{job="lately", instance="n1", stream="payments", field="ambiguous time"}', values: _x4 240x5}
    alert_rule_test:
      - {alertname: LatelyStreamLacksValue, eval_time: 6m, exp_alerts: []}
      - alertname: LatelyStreamIsAmbiguous
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: lately, stream: payments, field: ambiguous time, severity: page}
            exp_annotations: {summary: "Records of the stream payments have an ambiguous time, so the objects that depend on it are incomplete from 1970-01-01 00:04:00 +0000 UTC. The consumers' log names the flag that settles it, after 'records are ambiguous'."}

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

  - name: one later start pages nobody, and a clone that keeps running does
    interval: 15s
    input_series:
      - {series: 'lately_superseded_total{job="lately", instance="once"}', values: 0x49 1x30}
      - {series: 'lately_superseded_total{job="lately", instance="restarted"}', values: 0x49 1x4 0x25}
      - {series: 'lately_superseded_total{job="lately", instance="cloned"}', values: 0x49 1x4 2x25}
    promql_expr_test:
      - expr: 'count by (instance) (count_over_time(ALERTS{alertname="LatelyNodeRanTwice"}[20m]))'
        eval_time: 20m
        exp_samples: [{labels: '{instance="cloned"}', value: 1}]

  - name: a stream that goes silent after 10 minutes pages until it resumes at 100, and one that was always quiet doesn't
    interval: 15s
    input_series:
      - {series: 'lately_stream_offset{job="lately", instance="n1", stream="logins"}', values: 0+100x40 4000x359 4100+100x20}
      - {series: 'lately_stream_offset{job="lately", instance="n1", stream="payments"}', values: 0+100x420}
      - {series: 'lately_stream_offset{job="lately", instance="n1", stream="chargebacks"}', values: 90000x39 90001x380}
    promql_expr_test:
      - {expr: 'count by (stream) (ALERTS{alertname="LatelyStreamSilent"})', eval_time: 13m, exp_samples: []}
      - &loginsSilent
        expr: 'count by (stream) (ALERTS{alertname="LatelyStreamSilent", alertstate="firing"})'
        eval_time: 15m
        exp_samples: [{labels: '{stream="logins"}', value: 1}]
      - {<<: *loginsSilent, eval_time: 99m}
      - {<<: *loginsSilent, eval_time: 102m, exp_samples: []}

  - name: the same for an event type, while the others go on and one node is behind
    interval: 15s
    input_series:
      - {series: 'lately_object_saved_timestamp_seconds{job="lately", instance="n1", entity="card", object="declines"}', values: 0+15x40 600x359 6015+15x20}
      - {series: 'lately_object_saved_timestamp_seconds{job="lately", instance="n1", entity="card", object="attempts"}', values: 0+15x420}
      - {series: 'lately_object_saved_timestamp_seconds{job="lately", instance="n2", entity="card", object="attempts"}', values: 0+15x40 600x380}
      - {series: 'lately_object_saved_timestamp_seconds{job="lately", instance="n1", entity="card", object="disputes"}', values: 0x19 290x400}
    promql_expr_test:
      - {expr: 'count by (object) (ALERTS{alertname="LatelyEventTypeSilent"})', eval_time: 13m, exp_samples: []}
      - &declinesSilent
        expr: 'count by (object) (ALERTS{alertname="LatelyEventTypeSilent", alertstate="firing"})'
        eval_time: 15m
        exp_samples: [{labels: '{object="declines"}', value: 1}]
      - {<<: *declinesSilent, eval_time: 99m}
      - {<<: *declinesSilent, eval_time: 102m, exp_samples: []}

  - name: half a minute of failures and throttling alerts nobody, and five minutes do
    interval: 15s
    input_series:
      - {series: 'lately_http_requests_total{job="lately", instance="n1", path="/v1/checks/{name}", status="200"}', values: 0+1000x80}
      - {series: 'lately_http_requests_total{job="lately", instance="n1", path="/v1/checks/{name}", status="503"}', values: &failures 0x8 500 1000x31 1100+100x40}
      - {series: 'lately_failed_handshakes_total{job="lately", instance="n1"}', values: *failures}
      - {series: 'lately_access_refusals_total{job="lately", instance="n1"}', values: *failures}
      - {series: 'lately_cpu_throttled_periods_total{job="lately", instance="n1"}', values: *failures}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing", alertname!="LatelyClusterDown"}[10m])', eval_time: 10m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing", alertname!="LatelyClusterDown"})'
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="LatelyCallsFailing"}', value: 1}
          - {labels: '{alertname="LatelyHandshakesFailing"}', value: 1}
          - {labels: '{alertname="LatelyCallersDenied"}', value: 1}
          - {labels: '{alertname="LatelyCPUThrottled"}', value: 1}

  - name: a restart pages nobody, nor does one dead node of five, and one of three does
    interval: 1m
    input_series:
      - {series: 'lately_nodes{job="three", instance="n1"}', values: 3x30}
      - {series: 'lately_nodes{job="three", instance="n2"}', values: 3x30}
      - {series: 'lately_nodes{job="three", instance="n3"}', values: 3 stale _ _ 3x10 stale}
      - {series: 'lately_nodes{job="five", instance="n1"}', values: 5x30}
      - {series: 'lately_nodes{job="five", instance="n2"}', values: 5x30}
      - {series: 'lately_nodes{job="five", instance="n3"}', values: 5x30}
      - {series: 'lately_nodes{job="five", instance="n4"}', values: 5x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="LatelyManyNodesDown", alertstate="firing"}[15m])', eval_time: 15m, exp_samples: []}
      - expr: 'count by (job, severity) (ALERTS{alertname="LatelyManyNodesDown", alertstate="firing"})'
        eval_time: 21m
        exp_samples: [{labels: '{job="three", severity="page"}', value: 1}]

  - name: a restart after a backup warns nobody, and a day without one does, as does an upgrade that is left half done
    interval: 5m
    input_series:
      - {series: 'lately_backup_timestamp_seconds{job="daily", instance="n1"}', values: 1x240 72000x10 0x80}
      - {series: 'lately_build_info{job="daily", instance="n1", component="node", version="v2"}', values: 1x330}
      - {series: 'lately_build_info{job="daily", instance="g1", component="gateway", version="v1"}', values: 1x330}
      - {series: 'lately_backup_timestamp_seconds{job="neglected", instance="n1"}', values: 1x330}
      - {series: 'lately_build_info{job="neglected", instance="n1", component="node", version="v2"}', values: 1x330}
      - {series: 'lately_build_info{job="neglected", instance="n2", component="node", version="v1"}', values: 1x330}
    promql_expr_test:
      - expr: 'count by (job, alertname) (ALERTS{severity="warn", alertstate="firing"})'
        eval_time: 27h
        exp_samples:
          - {labels: '{job="neglected", alertname="LatelyBackupsStopped"}', value: 1}
          - {labels: '{job="neglected", alertname="LatelyVersionsDiffer"}', value: 1}

  - name: an archive stands in for backups, and pages once it stays behind
    interval: 1m
    input_series:
      - {series: 'lately_backup_timestamp_seconds{job="archived", instance="n1"}', values: -90000x200}
      - {series: 'lately_archive_age_seconds{job="archived", instance="n1"}', values: 0.5x100 40 100 0.5x60 60+60x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{job="archived", alertstate="firing"}[160m])', eval_time: 160m, exp_samples: []}
      - expr: 'count by (alertname, severity) (ALERTS{job="archived", alertstate="firing"})'
        eval_time: 175m
        exp_samples: [{labels: '{alertname="LatelyArchiveBehind", severity="page"}', value: 1}]

  - name: a silent standby warns, and a lease that nothing renews pages at once
    interval: 1m
    input_series:
      - {series: 'lately_standbys_silent{job="leased", instance="n1"}', values: 1x20}
      - {series: 'lately_region_lease_overdue{job="leased", instance="n1"}', values: 0x9 1x10}
    promql_expr_test:
      - expr: 'count by (alertname, severity) (ALERTS{job="leased", alertstate="firing"})'
        eval_time: 9m
        exp_samples: [{labels: '{alertname="LatelyStandbySilent", severity="warn"}', value: 1}]
      - expr: 'count by (alertname) (ALERTS{job="leased", alertstate="firing", severity="page"})'
        eval_time: 10m
        exp_samples: [{labels: '{alertname="LatelyRegionLeaseOverdue"}', value: 1}]

  - name: a node of 64 MiB that gains 1 MiB in six minutes warns and pages before it refuses at 48 MiB
    interval: 3m
    input_series:
      - {series: 'lately_memory_used_bytes{job="lately", instance="n1"}', values: 40+0.5x16}
      - {series: 'lately_memory_refuses_from_bytes{job="lately", instance="n1"}', values: 48x16}
      - {series: 'lately_memory_budget_bytes{job="lately", instance="n1"}', values: 64x16}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"LatelyMemory.*"}', eval_time: 18m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertname=~"LatelyMemory.*", alertstate="firing"})'
        eval_time: 24m
        exp_samples: [{labels: '{alertname="LatelyMemoryHigh"}', value: 1}]
      - expr: 'count by (alertname) (ALERTS{alertname="LatelyMemoryFull", alertstate="firing"})'
        eval_time: 47m
        exp_samples: [{labels: '{alertname="LatelyMemoryFull"}', value: 1}]
