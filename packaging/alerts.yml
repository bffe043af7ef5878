# Prometheus alert rules. They expect one scrape job per cluster, with a name that starts with
# "tierflow". See docs/monitoring.md.
groups:
  - name: tierflow
    rules:
      - alert: TierflowPartitionWithoutEngine
        # Without any engine there is no tierflow_engine_slots series, but `up` exists for every target.
        # The engines of a standby or a restore serve no slots, so there each partition must have one.
        expr: >-
          (sum by (job) (tierflow_engine_slots) or 0 * count by (job) (up{job=~"tierflow.*"})) < 16384
          unless on (job) (
            max by (job) (tierflow_restoring) == 1
            and count by (job) (count by (job, partition) (tierflow_engine_slots))
            >= count by (job) (count by (job, partition) (tierflow_deployment_lag)))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Engines serve only {{ $value }} of the 16384 slots. Run 'tierflow status'"
      - alert: TierflowLeaseMissing
        expr: sum by (job) (tierflow_lease_missing) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes have no lease from the log archive's store, and refuse calls. Run 'tierflow status'"
      - alert: TierflowClusterFenced
        expr: max by (job) (tierflow_fenced) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A standby's promotion has fenced this cluster for good. Move its clients, and stop it
      - alert: TierflowNotScraped
        expr: absent(up{job=~"tierflow.*"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No scrape job whose name starts with "tierflow" has a target
      - alert: TierflowNodeDown
        expr: up{job=~"tierflow.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run 'tierflow node can-stop' before you stop another node"
      - alert: TierflowMemberUnreachable
        expr: min by (job, node) (tierflow_member_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is down, or cut off from another node"
      - alert: TierflowGroupDependsOnZone
        expr: max by (job) (tierflow_zone_dependent_groups) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone would stop {{ $value }} groups. Run 'tierflow status'"
      - alert: TierflowNodeNotReady
        expr: tierflow_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. /health/ready gives the reason"
      - alert: TierflowRequestsSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, le) (rate(tierflow_request_seconds_bucket[1m]))) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of requests is above 100 ms
      - alert: TierflowRequestsRefused
        expr: sum by (job) (rate(tierflow_refusals_total[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Requests are refused for overload or a nearly full disk
      - alert: TierflowDiskNearlyFull
        expr: max by (job, node) (tierflow_member_disk_nearly_full) == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of node {{ $labels.node }} is nearly full"
      - alert: TierflowDiskDamaged
        expr: tierflow_disk_damages > 0 or increase(tierflow_disk_damages_found_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found corrupt or unreadable data; check its disk"
      - alert: TierflowLeadersUnstable
        expr: sum by (job) (increase(tierflow_elections_total[10m])) > 20
        labels: {severity: warning}
        annotations:
          summary: More than 20 elections started in 10 minutes
      - alert: TierflowControlGroupBehind
        expr: max by (job) (tierflow_leader_record_lag_seconds) > 10
        labels: {severity: warning}
        annotations:
          summary: The control group has not recorded a leader for over 10 s
      - alert: TierflowDeploymentStuck
        expr: min by (job, partition) (tierflow_deployment_lag) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} has lacked a deployment for 5 minutes"
      - alert: TierflowBackgroundWorkFailing
        expr: tierflow_engine_work_failing > 0 or increase(tierflow_engine_failures_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Work on {{ $labels.instance }} keeps failing without an incident. Run 'tierflow status'"
      - alert: TierflowOutboxStuck
        expr: tierflow_engine_outbox_wait_seconds > 120
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} has waited 2 minutes for an answer from another slot"
      - alert: TierflowPurgeWatermarkStuck
        expr: time() - max by (job) (tierflow_purge_watermark_timestamp_seconds > 0) > 120
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Expired messages are not being deleted. Run 'tierflow status'
      - alert: TierflowBackupTooOld
        # Only with a schedule. A backup that outlasts its interval delays the next one.
        expr: >-
          time() - max by (job) (tierflow_backup_restorable_timestamp_seconds)
          > 2 * max by (job) (tierflow_backup_interval_seconds > 0) + 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The newest restorable point is {{ $value | humanizeDuration }} old. Run 'tierflow backup status'"
      - alert: TierflowArchiveBehind
        # The age is taken at the time of the scrape. It also fires from a gap until the next backup.
        expr: >-
          min by (job) (timestamp(tierflow_backup_restorable_timestamp_seconds) - tierflow_backup_restorable_timestamp_seconds)
          > max by (job) (tierflow_archive_interval_seconds > 0) + 14
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The log archive's newest restorable point is {{ $value | humanizeDuration }} old. Run 'tierflow status'"
      - alert: TierflowStandbyBehind
        expr: >-
          min by (job) (timestamp(tierflow_standby_state_timestamp_seconds) - (tierflow_standby_state_timestamp_seconds >= 0)) > 75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind its primary. Run 'tierflow standby status'"
      - alert: TierflowBackupFailed
        expr: max by (job) (tierflow_backup_failed) > 0
        labels: {severity: warning}
        annotations:
          summary: The last backup has failed. Run 'tierflow backup status'
      - alert: TierflowIndexBehind
        # The series is 0 while the index refuses searches, and -1 on other nodes.
        expr: timestamp(tierflow_index_complete_timestamp_seconds) - (tierflow_index_complete_timestamp_seconds >= 0) > 120
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The index on {{ $labels.instance }} lags or refuses searches. Run 'tierflow status'"
      - alert: TierflowConnectionsNearLimit
        expr: tierflow_client_connections > 0.9 * tierflow_client_connections_limit
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 90% of its client connections open"
      - alert: TierflowCertificateExpiring
        expr: tierflow_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
