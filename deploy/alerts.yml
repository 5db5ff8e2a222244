# Prometheus alert rules for Lately. They expect the nodes to be scraped as the job "lately".
# "page" means that callers are failing now or soon will; "warn" can wait for the morning.
groups:
  - name: lately-availability
    rules:
      # A gateway or a node that waits for "lately init" is up too, but only a member has a map.
      - alert: LatelyClusterDown
        expr: absent(lately_map_version{job="lately"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node of the cluster answers Prometheus. Run lately status."
      # The catalog has a primary too, so a whole cluster has one more than it has shards.
      - alert: LatelyShardsWithoutPrimary
        expr: max by (job) (lately_shards) + 1 - sum by (job) (lately_primaries) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards, counting the catalog, have no primary among the nodes that answer. Run lately status."
      - alert: LatelyNodeDown
        expr: up{job="lately"} == 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run lately status before you stop another node."
      # The cluster rebuilds no copies while so many nodes are silent, so it stays one failure from an outage.
      - alert: LatelyManyNodesDown
        expr: 5 * count by (job) (lately_nodes) < 4 * max by (job) (lately_nodes)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over a fifth of the nodes are down, and only {{ $value }} answer. One more failure may stop shards. Run lately status."
      - alert: LatelyVersionsDiffer
        expr: count by (job) (count by (job, version) (lately_build_info{component="node"})) > 1
        for: 1d
        labels: {severity: warn}
        annotations:
          summary: "The nodes have run {{ $value }} versions for a day. Finish the upgrade, or roll it back."
      - alert: LatelyCopiesWaiting
        expr: lately_waiting_copies > 0 and lately_silent_peers > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} copies on {{ $labels.instance }} wait, and peers are silent. Run lately status to see for whom."
      - alert: LatelyCopiesNotCaughtUp
        expr: lately_waiting_copies > 0 or lately_suspect_copies > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} copies on {{ $labels.instance }} have not served for 10 minutes. Run lately status."
      - alert: LatelyElectionsKeepHappening
        expr: changes(lately_elections_total[30m]) > 10
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} keeps winning elections. Unless copies are moving, look for a stalling peer or link."
      - alert: LatelyClockDisagrees
        expr: lately_clock_agrees == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over a second from its peers', so it serves nothing. Check NTP."
      # Once is a clock that was behind at a restart. increase would extrapolate that to more than 1.
      - alert: LatelyNodeRanTwice
        expr: lately_superseded_total - min_over_time(lately_superseded_total[10m]) > 1
        labels: {severity: page}
        annotations:
          summary: "Peers keep seeing a later start of {{ $labels.instance }}. A clone of its disk may be running."
      - alert: LatelyConnectionsEvicted
        expr: increase(lately_evicted_connections_total[5m]) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} keeps closing HTTP connections to make room. Its log names one of the callers."
      - alert: LatelyCertificateExpires
        expr: lately_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warn}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it with lately certs."

  - name: lately-callers
    rules:
      - alert: LatelyCallsFailing
        expr: |
          sum by (job, path) (rate(lately_http_requests_total{path=~"/v1/(check.*|events)", status!="200"}[2m]))
            / sum by (job, path) (rate(lately_http_requests_total[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls to {{ $labels.path }} fail. Look at lately_http_requests_total by status."
      - alert: LatelyHandshakesFailing
        expr: sum by (job) (rate(lately_failed_handshakes_total[2m])) > 0.5
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} TLS handshakes a second fail, so some callers reach no node. Check their ca.crt, and that they connect outside a call's timeout."
      - alert: LatelyCallersDenied
        expr: sum by (job) (rate(lately_access_refusals_total[2m])) > 0.5
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} calls a second are denied. A caller's token is wrong, was revoked, or lacks a right."

  - name: lately-latency
    rules:
      - alert: LatelyReadsSlow
        expr: histogram_quantile(0.99, rate(lately_read_seconds_bucket[5m])) > 0.004
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Reads take {{ $value | humanizeDuration }} at p99 inside {{ $labels.instance }}, over half of a check's 8 ms."
      - alert: LatelyCPUThrottled
        expr: rate(lately_cpu_throttled_periods_total[2m]) > 0.1
        for: 3m
        labels: {severity: warn}
        annotations:
          summary: "A CPU quota stops {{ $labels.instance }} {{ $value | humanize }} times a second, for up to 100 ms each. Remove the quota, or pin whole cores."
      - alert: LatelyWritesSlow
        expr: histogram_quantile(0.99, rate(lately_write_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "Writes take {{ $value | humanizeDuration }} at p99 on {{ $labels.instance }}. Look at lately_log_sync_seconds."
      - alert: LatelyReplayLags
        expr: lately_replay_lag_entries > 10000
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} applies its log too slowly, so its copies can't take over at once."
      - alert: LatelyPushingBack
        expr: rate(lately_refusals_total{cause!~"not_primary|wrong_schema|shadow_values"}[5m]) > 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} refuses work ({{ $labels.cause }}). Run lately top to see whether one entity is to blame."

  - name: lately-capacity
    rules:
      - alert: LatelyMemoryHigh
        expr: lately_memory_used_bytes / lately_memory_refuses_from_bytes > 0.9
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of the memory at which it refuses events. Add nodes, or keep less."
      - alert: LatelyMemoryFull
        expr: lately_memory_used_bytes / lately_memory_refuses_from_bytes > 0.98
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is near its memory budget. Nothing is evicted, so its shards refuse new entities, and then all events."
      - alert: LatelyDiskFilling
        expr: predict_linear(lately_disk_free_bytes[1h], 4 * 3600) < 0 or lately_disk_free_bytes < 2^30
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within 4 hours."
      - alert: LatelyDiskStalled
        expr: lately_disk_stalled == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "An fsync on {{ $labels.instance }} does not return."
      - alert: LatelyDataFileDamaged
        expr: lately_damaged_copies > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can't read a data file or its log, and no peer has replaced it. Start the shard's other nodes, and look at the disk."
      - alert: LatelyErasureOverdue
        expr: lately_purge_overdue == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} can't rewrite its data files within --erase-within, so they still hold erased data. Look at its disk, or add nodes."
      - alert: LatelyAnswersLackTheDisk
        expr: rate(lately_refusals_total{cause="disk_read"}[5m]) > ignoring(cause) 0.01 * rate(lately_reads_total[5m])
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} answers over 1% of its reads without their objects on disk. Its disk is too slow for the checks' timeouts."
      - alert: LatelyNodeSlow
        expr: lately_slow == 1
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} does its work much worse than its peers, which lead its shards for it."
      - alert: LatelyCheckpointsStopped
        expr: delta(lately_log_tail_bytes[30m]) > 2^30 and increase(lately_checkpoints_total[30m]) == 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} takes no checkpoints while its log grows, so a restart would be slow."
      - alert: LatelyBackupOutdated
        expr: sum by (job) (lately_shards_changed_since_backup) > 0 unless on (job) lately_archive_age_seconds
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: "The newest backup is older than the last import, repair, erasure or schema change, which a restore would undo. Run lately backup."
      # A restart may reset the metric, so the rule looks back. A cluster that was never backed up counts from 1970.
      - alert: LatelyBackupsStopped
        expr: time() - max by (job) (max_over_time(lately_backup_timestamp_seconds[1d])) > 86400 unless on (job) lately_archive_age_seconds
        for: 2h
        labels: {severity: warn}
        annotations:
          summary: "No backup has finished for over a day. Check the job that runs lately backup."
      - alert: LatelyArchiveBehind
        expr: max by (job) (lately_archive_age_seconds) > 30
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind, and losing the cluster would lose that much. The nodes' logs say why."
      - alert: LatelyArchiveFailing
        expr: sum by (job, step) (increase(lately_archive_failures_total{step=~"checkpoint|prune"}[20m])) > 0
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: "The archive's step {{ $labels.step }} keeps failing, so old and erased data stay in it. The nodes' logs say why."
      - alert: LatelyRegionLeaseOverdue
        expr: max by (job) (lately_region_lease_overdue) > 0
        labels: {severity: page}
        annotations:
          summary: "Neither the standby nor the archive renews the region's lease, and it stops serving when that runs out. Unless the standby is being promoted, see lately release."
      - alert: LatelyStandbySilent
        expr: max by (job) (lately_standbys_silent) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "A standby doesn't answer, so an outage of the archive could stop the cluster. If it is gone for good, run lately release."
      - alert: LatelyStandbyBehind
        expr: max by (job) (lately_standby_lag_seconds) > 60
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind. If the archive is not, read the log of lately standby."

  # A count that is short because its events never arrived looks just like a quiet card.
  - name: lately-producers
    rules:
      - alert: LatelyEventsStopped
        expr: time() - max by (job) (lately_newest_event_timestamp_seconds > 0) > 300
        labels: {severity: page}
        annotations:
          summary: "The newest event is {{ $value | humanizeDuration }} old. Check the producers."
      # An object stands for the events that its "where" matches. The rule watches those that usually had one within 10
      # seconds during the last hour. Its reference to ALERTS keeps it firing when that hour has passed.
      - alert: LatelyEventTypeSilent
        expr: |
          min by (job, entity, object) (timestamp(lately_object_saved_timestamp_seconds) - lately_object_saved_timestamp_seconds) > 240
          and on (job, entity, object) (
            quantile_over_time(0.5,
              min by (job, entity, object) (timestamp(lately_object_saved_timestamp_seconds) - lately_object_saved_timestamp_seconds)[1h:1m] offset 4m
            ) < 10
            or ALERTS{alertname="LatelyEventTypeSilent"}
          )
        labels: {severity: page}
        annotations:
          summary: "No event has counted in {{ $labels.entity }}.{{ $labels.object }} for {{ $value | humanizeDuration }}, so its answers look quiet. Check the producer of its events."
      # A stream whose producer has stopped has no lag. The rule watches those that had over 300 records in the last hour.
      - alert: LatelyStreamSilent
        expr: |
          changes(max by (job, stream) (lately_stream_offset)[4m:15s]) == 0
          and on (job, stream) (delta(max by (job, stream) (lately_stream_offset)[1h:1m]) > 300 or ALERTS{alertname="LatelyStreamSilent"})
          unless on (job, stream) lately_stream_lag_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "The stream {{ $labels.stream }} has had no record for 4 minutes, though its consumers keep up. Check the topic's producers."
      - alert: LatelyStreamBehind
        expr: max by (job, stream) (lately_stream_lag_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The stream {{ $labels.stream }} is {{ $value | humanizeDuration }} behind, so answers lack its newest events, and are incomplete. Check its consumers."
      - alert: LatelyStreamLacksValue
        expr: min by (job, stream, field) (lately_stream_lack_timestamp_seconds{field!~"ambiguous .*"})
        labels: {severity: page}
        annotations:
          summary: "Records of the stream {{ $labels.stream }} lack {{ $labels.field }}, so the objects that need it are incomplete from {{ $value | humanizeTimestamp }}. If it is optional, give the consumers --absent {{ $labels.field }}. If it was renamed, give --rename, and then repair."
      - alert: LatelyStreamIsAmbiguous
        expr: min by (job, stream, field) (lately_stream_lack_timestamp_seconds{field=~"ambiguous .*"})
        labels: {severity: page}
        annotations:
          summary: "Records of the stream {{ $labels.stream }} have an {{ $labels.field }}, so the objects that depend on it are incomplete from {{ $value | humanizeTimestamp }}. The consumers' log names the flag that settles it, after 'records are ambiguous'."
      - alert: LatelyGapFlagsReads
        expr: sum by (job, code, source) (rate(lately_flagged_reads_total[2m])) / on (job) group_left sum by (job) (rate(lately_reads_total[2m])) > 0.01
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "The gap {{ $labels.code }} {{ $labels.source }} flags {{ $value | humanizePercentage }} of reads. lately status names the command that ends it."
      - alert: LatelyDeadLetters
        expr: sum by (job) (rate(lately_consumer_dead_letters_total[5m])) / sum by (job) (rate(lately_consumer_records_total[5m])) > 0.001
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $value | humanizePercentage }} of a topic's records go to its dead-letter topic. Each one's headers say why."
      - alert: LatelyLateRecords
        expr: sum by (job) (increase(lately_consumer_late_records_total[30m])) > 0
        labels: {severity: warn}
        annotations:
          summary: "Records reached a topic too late to count, and are in its dead-letter topic. Load them, as docs/kafka.md shows."
      - alert: LatelyDecisionsDropped
        expr: increase(lately_decisions_dropped_total[5m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "The gateway {{ $labels.instance }} drops decisions from their log: {{ $labels.cause }}. Checks are not affected."
      - alert: LatelyEventsRejected
        expr: sum by (job, outcome) (rate(lately_unsaved_updates_total{outcome!="duplicate"}[5m])) / on (job) group_left sum by (job) (rate(lately_updates_total[5m])) > 0.001
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $value | humanizePercentage }} of updates are not saved: {{ $labels.outcome }}."
      - alert: LatelyInvalidEvents
        expr: rate(lately_http_events_total{code="invalid"}[5m]) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "A producer keeps sending invalid events to {{ $labels.instance }}. Each reply names the field."
