# Alerts about Tidemark itself. Load them into a Prometheus that scrapes every node's /metrics, one job for each cluster.
# A cluster cannot be relied on to report its own outage. Each alert has an entry in docs/runbook.md.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkUnreachable
        # The second part is for one cluster among several. Nodes that reach no majority refuse the scrape's token.
        expr: >-
          absent(tidemark_memory_limit_bytes)
          or (
            group by (job) (up == 0 and on (job, instance) last_over_time(tidemark_memory_limit_bytes[1d]))
            unless group by (job) (tidemark_memory_limit_bytes)
          ) and on () tidemark_memory_limit_bytes
        for: 2m
        labels: {severity: critical}
        annotations: {summary: No Tidemark node can be scraped.}

      - alert: TidemarkPartitionsDown
        expr: max by (job) (tidemark_cluster_partitions{state="leaderless"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions have no leader, so their tenants' writes and alerts wait."}

      - alert: TidemarkCatalogDown
        expr: count by (job) (tidemark_memory_limit_bytes) unless count by (job) (tidemark_cluster_nodes)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The catalog has no leader, so nothing is repaired and nothing can be changed."}

      - alert: TidemarkNodeDown
        expr: sum by (job) (max by (job, state) (tidemark_cluster_nodes{state!="up"})) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes are down or not ready."}

      - alert: TidemarkUnderreplicated
        expr: max by (job) (tidemark_cluster_partitions{state="underreplicated"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} partitions lack a replica."}

      - alert: TidemarkWatermarkHeld
        expr: max by (job) (tidemark_watermark_max_delay_seconds) > 150
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A tenant's alerts wait for data that is {{ $value | humanizeDuration }} late."}

      - alert: TidemarkRulesBehind
        expr: |
          max by (job) (tidemark_rule_oldest_window_age_seconds) - max by (job) (tidemark_watermark_max_delay_seconds) > 300
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A rule group is {{ $value | humanizeDuration }} behind its data."}

      - alert: TidemarkNotificationsFailing
        expr: |
          sum by (job) (rate(tidemark_notification_failures_total[5m])) > 0
          and sum by (job) (tidemark_notifications_waiting) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: Alerts are waiting that no Alertmanager takes.}

      - alert: TidemarkLoadBalancerDown
        expr: max by (job) (tidemark_load_balancer_down) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: Senders seem unable to reach the cluster.}

      - alert: TidemarkTrafficRelayed
        expr: tidemark_relayed_nodes + tidemark_relayed_alertmanagers > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches another node or an Alertmanager only through a third node."}

      - alert: TidemarkWritesRefused
        expr: |
          sum by (job) (rate(tidemark_intake_requests_total{outcome=~"overload|memory|unavailable"}[5m]))
          / sum by (job) (rate(tidemark_intake_requests_total[5m])) > 0.01
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of writes are refused, and not for a tenant's limit."}

      # A node that has just started is busy catching up.
      - alert: TidemarkOverloaded
        expr: avg by (job) (avg_over_time(tidemark_overloaded[5m]) and tidemark_overloaded offset 5m) > 0.5
        labels: {severity: warning}
        annotations: {summary: Most nodes have more work than they can do.}

      - alert: TidemarkNodeSlow
        expr: max_over_time(tidemark_weight[10m]) < 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} gets much less of its processors' time than the other nodes."}

      # A rule's query is tried until it is complete, so its failures are delays, which TidemarkRulesBehind covers.
      - alert: TidemarkQueriesFailing
        expr: |
          sum by (job) (rate(tidemark_queries_total{class="dashboard", outcome=~"incomplete|unavailable"}[5m]))
          / sum by (job) (rate(tidemark_queries_total{class="dashboard"}[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of queries get an incomplete answer, or none."}

      - alert: TidemarkLatePoints
        expr: sum by (job) (rate(tidemark_late_points_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: Points keep arriving after their rules have been evaluated.}

      - alert: TidemarkDeltasRepeated
        expr: sum by (job) (rate(tidemark_intake_repeated_delta_requests_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Equal deltas keep being taken for retries, so some counts are probably too low."}

      - alert: TidemarkMemoryHigh
        expr: tidemark_memory_used_bytes / tidemark_memory_limit_bytes > 0.7
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory."}

      - alert: TidemarkDiskFilling
        expr: predict_linear(tidemark_disk_free_bytes[6h], 86400) < 0 or tidemark_disk_free_bytes < 2 * 2^30
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day."}

      - alert: TidemarkDiskFailing
        expr: tidemark_raft_disk_full + tidemark_raft_disk_stalled > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write to its disk."}

      - alert: TidemarkReplicaHalted
        expr: tidemark_raft_halted_replicas > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has a replica that cannot apply its log."}

      - alert: TidemarkWorkCrashes
        expr: increase(tidemark_crashed_work_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Work of the kind '{{ $labels.kind }}' for tenant {{ $labels.tenant }} keeps crashing on {{ $labels.instance }}."}

      - alert: TidemarkDiskUnconfirmed
        expr: tidemark_raft_awaited_nodes > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} waits for a silent node to confirm that its disk is not an old one."}

      - alert: TidemarkHistoryNotSealed
        expr: tidemark_shard_unsealed_periods > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not been able to move old points into blocks for an hour."}

      - alert: TidemarkBucketNotCleaned
        expr: increase(tidemark_compactor_failures_total{job="claim"}[5m]) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not been allowed to delete from the bucket for an hour."}

      - alert: TidemarkDataDamaged
        expr: increase(tidemark_shard_damage_total[1h]) > 0 or tidemark_raft_damaged_replicas > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found a damaged file."}

      - alert: TidemarkStandbyBehind
        expr: max by (job) (tidemark_standby_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The standby is {{ $value | humanizeDuration }} behind the cluster that it follows."}

      - alert: TidemarkOldDiskKept
        expr: tidemark_kept_disks > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has put aside an old disk, whose writes the cluster may lack."}

      - alert: TidemarkExternalURLMissing
        expr: sum by (job) (tidemark_external_url_missing) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes have no --external-url, and cannot watch the load balancer."}

      - alert: TidemarkCertificateExpiring
        expr: (tidemark_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."}

      - alert: TidemarkTokensExpiring
        expr: max by (job) (tidemark_tokens_expiring) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} tokens expire within a week."}
