# Run with `make test-alerts`.
rule_files: [../../deploy/alerts.yaml]
tests:
  - name: only a node whose heartbeats stop is partitioned
    interval: 1m
    input_series:
      - {series: 'tyto_node_heartbeats_total{instance="a1"}', values: 0+120x10}
      - {series: 'tyto_node_heartbeats_total{instance="b1"}', values: 500x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TytoNodePartitioned", instance="b1"}', value: 1}]
  - name: lost data is critical, also while another leader takes over
    interval: 1m
    input_series:
      - {series: tyto_repair_unrecoverable_extents, values: 0 1 1 0}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TytoDataLost", severity="critical"}', value: 1}]
  - name: neither a shard that moves between two scrapes nor a node that is cut off is a lost leader
    interval: 1m
    input_series:
      - {series: tyto_node_led_shards, values: 3x5}
      - {series: tyto_node_known_shards, values: 4x5}
      - {series: 'tyto_node_leaderless_shards{instance="a1"}', values: 0x5}
      - {series: 'tyto_node_leaderless_shards{instance="b1"}', values: 1x5}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 4m
        exp_samples: []
  - name: a change of the leader that reports missing copies does not restart their hour
    interval: 1m
    input_series:
      - {series: tyto_repair_under_replicated_bytes, values: 1x30 0 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: '{alertname="TytoUnderReplicated"}', value: 1}]
  - name: 501 is no server error, and 503 is one
    interval: 1m
    input_series:
      - {series: 'tyto_s3_requests_total{status="200"}', values: 0+100x30}
      - {series: 'tyto_s3_requests_total{status="501"}', values: 0+100x30}
      - {series: 'tyto_s3_requests_total{status="503"}', values: 0x15 100+100x14}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 15m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TytoServerErrors"}', value: 1}]
  - name: a disk without free inodes is filling, unless its file system has no inode limit
    interval: 1m
    input_series:
      - {series: 'tyto_node_disk_available_inodes{path="/limited"}', values: 0x15}
      - {series: 'tyto_node_disk_total_inodes{path="/limited"}', values: 600x15}
      - {series: 'tyto_node_disk_available_inodes{path="/unlimited"}', values: 0x15}
      - {series: 'tyto_node_disk_total_inodes{path="/unlimited"}', values: 0x15}
    promql_expr_test:
      - expr: count by (alertname, path) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="TytoDiskFilling", path="/limited"}', value: 1}]
  - name: a diverged store that is closed fires the alert
    interval: 1m
    input_series:
      - {series: tyto_journal_diverged_replicas, values: 0x5}
      - {series: tyto_node_closed_diverged_replicas, values: 2x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TytoReplicaDiverged", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: "{}", value: 1}]
  - name: only a wrong clock fires its alert
    interval: 1m
    input_series:
      - {series: 'tyto_node_wall_time_seconds{instance="a1"}', values: 5+60x10}
      - {series: 'tyto_node_wall_time_seconds{instance="b1"}', values: -700+60x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TytoClockWrong", instance="b1"}', value: 1}]
  - name: every other alert fires
    interval: 1m
    input_series:
      - {series: 'up{job="tyto"}', values: 0x70}
      - {series: tyto_node_leaderless_shards, values: 1x70}
      - {series: tyto_node_min_live_voters, values: 6x70}
      - {series: tyto_journal_diverged_replicas, values: 1x70}
      - {series: tyto_node_superseded, values: 1x70}
      - {series: tyto_node_deletion_hold_nodes, values: 1x70}
      - {series: tyto_journal_discarded_files, values: 1x70}
      - {series: tyto_node_disk_failed, values: 1x70}
      - {series: tyto_node_disk_available_bytes, values: 14x70}
      - {series: tyto_node_disk_total_bytes, values: 100x70}
      - {series: tyto_repair_under_replicated_bytes, values: 1x70}
      - {series: tyto_repair_damaged_replicas_total, values: 0+1x70}
      - {series: tyto_node_disk_read_errors_total, values: 0+1x70}
      - {series: tyto_repair_unverified_age_seconds, values: 9000x70}
      - {series: tyto_repair_scrub_period_seconds, values: 1000x70}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 65m
        exp_samples: [{labels: "{}", value: 13}]
