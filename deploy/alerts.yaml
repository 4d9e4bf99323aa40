# Prometheus rules for one cluster, scraped from each node's probe port as job "tyto".
# docs/alerts.md has the procedure for each alert.
groups:
  - name: tyto
    rules:
      - alert: TytoNodeDown
        expr: up{job="tyto"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.instance }} does not answer."}
      - alert: TytoNodePartitioned
        expr: rate(tyto_node_heartbeats_total[2m]) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.instance }} runs, but does not reach the controller."}
      - alert: TytoEntriesDiscarded
        expr: tyto_journal_discarded_files > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has saved entries that a shard recovered without."}
      - alert: TytoDataLost
        # The range bridges a change of the leader that reports the extent.
        expr: max(max_over_time(tyto_repair_unrecoverable_extents[2m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Some bytes are missing or damaged in every copy."}
      - alert: TytoShardWithoutLeader
        # Every node relays the controller's count. The minimum leaves out a node that is cut off from it.
        expr: min(tyto_node_leaderless_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "A shard has no leader, so its keys return 503."}
      - alert: TytoVotersLow
        expr: min(tyto_node_min_live_voters) <= 6
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A shard has {{ $value }} live voters of nine. It needs five, and can need more after a restart."}
      - alert: TytoReplicaDiverged
        expr: tyto_journal_diverged_replicas > 0 or tyto_node_closed_diverged_replicas > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} holds committed writes that {{ $value }} shards have lost."}
      - alert: TytoNodeSuperseded
        expr: tyto_node_superseded == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "A forced recovery has excluded {{ $labels.instance }}, which has not rejoined."}
      - alert: TytoDeletionHeld
        expr: max by (job) (tyto_node_deletion_hold_nodes) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Deleted objects free no space until the journal stores of {{ $value }} nodes are resolved. See tyto status."}
      - alert: TytoDiskFailed
        expr: tyto_node_disk_failed == 1
        labels: {severity: warning}
        annotations: {summary: "Disk {{ $labels.path }} of {{ $labels.instance }} has failed."}
      - alert: TytoDiskFilling
        expr: tyto_node_disk_available_bytes / tyto_node_disk_total_bytes < 0.15 or tyto_node_disk_available_inodes / tyto_node_disk_total_inodes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Disk {{ $labels.path }} of {{ $labels.instance }} has used over 85% of its bytes or inodes."}
      - alert: TytoUnderReplicated
        # The range bridges a change of the leader that reports the bytes.
        expr: max(max_over_time(tyto_repair_under_replicated_bytes[2m])) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "At least {{ $value | humanize1024 }}B have had too few copies for an hour."}
      - alert: TytoReplicasDamaged
        expr: increase(tyto_repair_damaged_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found corrupt or missing replicas."}
      - alert: TytoDiskReadErrors
        expr: increase(tyto_node_disk_read_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Disk {{ $labels.path }} of {{ $labels.instance }} has unreadable sectors."}
      - alert: TytoScrubOverdue
        # The age counts from the start of the last complete pass, so it reaches two periods when scrub is on time.
        expr: tyto_repair_unverified_age_seconds > 2.1 * tyto_repair_scrub_period_seconds + 3600 or tyto_journal_unverified_age_seconds > 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has data that may not have been verified for {{ $value | humanizeDuration }}."}
      - alert: TytoClockWrong
        # The clock of Prometheus is the reference, so this also fires if most nodes agree on a wrong time.
        expr: abs(tyto_node_wall_time_seconds - timestamp(tyto_node_wall_time_seconds)) > 600
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."}
      - alert: TytoServerErrors
        # 501 is the correct answer to a request for an unsupported feature.
        expr: sum(rate(tyto_s3_requests_total{status=~"5..", status!="501"}[5m])) / sum(rate(tyto_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests fail with a 5xx status."}
