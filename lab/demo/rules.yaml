name: hosts
interval: 15s
rules:
  - record: region:http_requests:rate1m
    expr: sum by (region) (rate(http_requests_total[1m]))
  - alert: HostSilent
    expr: group by (host) (present_over_time(up[3m])) unless group by (host) (present_over_time(up[45s]))
    labels: {severity: page}
    annotations: {summary: "{{ $labels.host }} has sent nothing for 45 seconds"}
  - alert: DiskFilling
    expr: max by (host) (disk_used_ratio) > 0.9
    for: 30s
    labels: {severity: page}
    annotations: {summary: "The disk of {{ $labels.host }} is {{ $value | humanizePercentage }} full"}
  - alert: NoData
    expr: absent_over_time(up[30s])
    labels: {severity: page}
    annotations: {summary: No host has sent anything for 30 seconds}
