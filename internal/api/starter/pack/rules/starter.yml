# For node_exporter, and for the OpenTelemetry Collector's hostmetrics receiver. A host is known by its label instance.
namespace: starter
external_labels: {}
groups:
  - name: hosts-down
    interval: 15s
    rules:
      # up == 0 cannot fire for a host that takes its agent with it, so this goes by the host's last sample.
      - alert: HostDown
        expr: |-
          time() - max by (instance) (ts_of_last_over_time(node_load1{instance!=""}[1d]) or ts_of_last_over_time(system.cpu.load_average.1m{instance!=""}[1d])) > 90 < 82800
          unless on (instance) (
            max by (instance) (ts_of_last_over_time(node_load1{instance!=""}[1d]) or ts_of_last_over_time(system.cpu.load_average.1m{instance!=""}[1d]))
            <= on (instance) last_over_time(tidemark_tenant_host_retired_timestamp_seconds[25h])
          )
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has sent nothing for {{ $value | humanizeDuration }}"
          description: The host, its agent or its link is down, or its clock is minutes slow. If it is gone for good, retire it on the Hosts page. It is forgotten after 23 hours.
  - name: hosts-resources
    interval: 1m
    rules:
      - alert: HostDiskAlmostFull
        expr: |-
          max by (instance, mountpoint) (1 - node_filesystem_avail_bytes{fstype!~"tmpfs|squashfs|iso9660|erofs"} / node_filesystem_size_bytes and node_filesystem_readonly == 0) > 0.9
          or 1 - sum by (instance, mountpoint) (system.filesystem.usage{state="free", mode="rw"}) / sum by (instance, mountpoint) (system.filesystem.usage{mode="rw"}) > 0.9
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.mountpoint }} on {{ $labels.instance }} is {{ $value | humanizePercentage }} full"
      - alert: HostMemoryAlmostFull
        expr: |-
          max by (instance) (1 - node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes) > 0.95
          or sum by (instance) (system.memory.usage{state="used"}) / sum by (instance) (system.memory.limit) > 0.95
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory"
      - alert: HostCPUBusy
        expr: |-
          1 - avg by (instance) (rate(node_cpu_seconds_total{mode="idle"}[5m])) > 0.95
          or 1 - sum by (instance) (rate(system.cpu.time{state="idle"}[5m])) / sum by (instance) (rate(system.cpu.time[5m])) > 0.95
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "The processors of {{ $labels.instance }} are {{ $value | humanizePercentage }} busy"
