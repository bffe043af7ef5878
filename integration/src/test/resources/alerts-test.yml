rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster raises no alert
    interval: 15s
    input_series:
      - {series: 'up{job="tierflow", instance="a"}', values: 1+0x40}
      - {series: 'tierflow_engine_slots{job="tierflow", partition="1"}', values: 8192+0x40}
      - {series: 'tierflow_engine_slots{job="tierflow", partition="2"}', values: 8192+0x40}
      - {series: 'tierflow_member_up{job="tierflow", node="0"}', values: 1+0x40}
      - {series: 'tierflow_backup_restorable_timestamp_seconds{job="tierflow"}', values: 0+15x40}
      - {series: 'tierflow_backup_interval_seconds{job="tierflow"}', values: 60+0x40}
      - {series: 'tierflow_backup_restorable_timestamp_seconds{job="unscheduled"}', values: -86400+0x40}
      - {series: 'tierflow_backup_interval_seconds{job="unscheduled"}', values: 0+0x40}
      - {series: 'tierflow_backup_failed{job="tierflow"}', values: 0+0x40}
      - {series: 'tierflow_ready{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_request_seconds_bucket{job="tierflow", le="0.1"}', values: 0+100x40}
      - {series: 'tierflow_request_seconds_bucket{job="tierflow", le="+Inf"}', values: 0+100x40}
      - {series: 'tierflow_refusals_total{job="tierflow"}', values: 5+0x40}
      - {series: 'tierflow_member_disk_nearly_full{job="tierflow", node="0"}', values: 0+0x40}
      - {series: 'tierflow_disk_damages{job="tierflow"}', values: 0+0x40}
      - {series: 'tierflow_disk_damages_found_total{job="tierflow"}', values: 0+0x40}
      - {series: 'tierflow_elections_total{job="tierflow"}', values: 30+0x40}
      - {series: 'tierflow_leader_record_lag_seconds{job="tierflow"}', values: 0+0x40}
      - {series: 'tierflow_deployment_lag{job="tierflow", partition="1"}', values: 0 1 0+0x38}
      - {series: 'tierflow_engine_failures_total{job="tierflow"}', values: 0 1+0x39}
      - {series: 'tierflow_engine_work_failing{job="tierflow", partition="1"}', values: 0 1 1 0+0x37}
      - {series: 'tierflow_engine_outbox_wait_seconds{job="tierflow", partition="1"}', values: 1+0x40}
      - {series: 'tierflow_purge_watermark_timestamp_seconds{job="tierflow"}', values: 0+15x40}
      - {series: 'tierflow_client_connections{job="tierflow"}', values: 100+0x40}
      - {series: 'tierflow_client_connections_limit{job="tierflow"}', values: 512+0x40}
      - {series: 'tierflow_certificate_expiry_timestamp_seconds{job="tierflow"}', values: 9000000+0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}

  - name: a healthy cluster does not hide the total outage of another
    interval: 15s
    input_series:
      - {series: 'up{job="tierflow-a"}', values: 1+0x4}
      - {series: 'tierflow_engine_slots{job="tierflow-a"}', values: 16384+0x4}
      - {series: 'up{job="tierflow-b"}', values: 1+0x4}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{alertname="TierflowPartitionWithoutEngine", job="tierflow-b"}', value: 1}]

  - name: a standby needs an engine for each partition, and no slots
    interval: 15s
    input_series:
      - {series: 'up{job="tierflow-a"}', values: 1+0x4}
      - {series: 'tierflow_restoring{job="tierflow-a"}', values: 1+0x4}
      - {series: 'tierflow_deployment_lag{job="tierflow-a", partition="1"}', values: 0+0x4}
      - {series: 'tierflow_engine_slots{job="tierflow-a", partition="1"}', values: 0+0x4}
      - {series: 'up{job="tierflow-b"}', values: 1+0x4}
      - {series: 'tierflow_restoring{job="tierflow-b"}', values: 1+0x4}
      - {series: 'tierflow_deployment_lag{job="tierflow-b", partition="1"}', values: 0+0x4}
      - {series: 'tierflow_deployment_lag{job="tierflow-b", partition="2"}', values: 0+0x4}
      - {series: 'tierflow_engine_slots{job="tierflow-b", partition="1"}', values: 0+0x4}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{alertname="TierflowPartitionWithoutEngine", job="tierflow-b"}', value: 1}]

  - name: no target
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{alertname="TierflowNotScraped"}', value: 1}]

  - name: every other rule fires
    interval: 15s
    input_series:
      - {series: 'up{job="tierflow", instance="a"}', values: 0+0x40}
      - {series: 'tierflow_engine_slots{job="tierflow", partition="1"}', values: 8192+0x40}
      - {series: 'tierflow_member_up{job="tierflow", node="0"}', values: 0+0x40}
      - {series: 'tierflow_ready{job="tierflow"}', values: 0+0x40}
      - {series: 'tierflow_zone_dependent_groups{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_request_seconds_bucket{job="tierflow", le="0.1"}', values: 0+90x40}
      - {series: 'tierflow_request_seconds_bucket{job="tierflow", le="0.25"}', values: 0+100x40}
      - {series: 'tierflow_request_seconds_bucket{job="tierflow", le="+Inf"}', values: 0+100x40}
      - {series: 'tierflow_refusals_total{job="tierflow"}', values: 0+1x40}
      - {series: 'tierflow_member_disk_nearly_full{job="tierflow", node="0"}', values: 1+0x40}
      - {series: 'tierflow_disk_damages_found_total{job="tierflow"}', values: 0 0 1+0x38}
      - {series: 'tierflow_elections_total{job="tierflow"}', values: 0+1x40}
      - {series: 'tierflow_leader_record_lag_seconds{job="tierflow"}', values: 11+0x40}
      - {series: 'tierflow_deployment_lag{job="tierflow", partition="1"}', values: 1+0x40}
      - {series: 'tierflow_engine_failures_total{job="tierflow"}', values: 0+1x40}
      - {series: 'tierflow_engine_outbox_wait_seconds{job="tierflow", partition="1"}', values: 0+15x40}
      - {series: 'tierflow_purge_watermark_timestamp_seconds{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_backup_restorable_timestamp_seconds{job="tierflow"}', values: -7500+0x40}
      - {series: 'tierflow_backup_interval_seconds{job="tierflow"}', values: 3600+0x40}
      - {series: 'tierflow_archive_interval_seconds{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_standby_state_timestamp_seconds{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_backup_failed{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_lease_missing{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_fenced{job="tierflow"}', values: 1+0x40}
      - {series: 'tierflow_index_complete_timestamp_seconds{job="tierflow"}', values: 0+0x40}
      - {series: 'tierflow_client_connections{job="tierflow"}', values: 500+0x40}
      - {series: 'tierflow_client_connections_limit{job="tierflow"}', values: 512+0x40}
      - {series: 'tierflow_certificate_expiry_timestamp_seconds{job="tierflow"}', values: 86400+0x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 24}]
