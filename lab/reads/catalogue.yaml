# The queries of "tidemark-lab reads". Each is asked of every data set, as a panel (the last hour in steps of 15 s) and as a rule (one instant).
#
#   only        "panel" or "rule", if the other form makes no sense
#   span, step  another range for the panel or the listing
#   list        an endpoint under /api/v1 to ask instead; expr is then its match[]
#   metricsql   the same question for VictoriaMetrics, which stores a native histogram as series of buckets
#   any_choice  PromQL leaves open which series come back, so only their number is checked
#   set         the one data set that is asked
#
# The seed picks $pod, its $service, $namespace, $node and that node's $instance. $namespaces is a choice of three.
# metrics.go has the series. Only the ingress's requests and the nodes' available memory go back further than 80 minutes.

# Plain sums of rates.
- name: rate-even
  expr: sum by (service) (rate(http_requests_total[5m]))
- name: rate-uneven
  expr: sum by (namespace) (rate(container_cpu_usage_seconds_total[5m]))
- name: rate-million
  expr: sum by (container) (rate(container_cpu_usage_seconds_total[5m]))
  set: million
  only: panel
- name: rate-short-range
  expr: sum by (code) (rate(http_requests_total[1m]))
- name: rate-by-pod
  expr: sum by (namespace, pod) (rate(container_cpu_usage_seconds_total{container!=""}[5m]))
- name: irate-by-namespace
  expr: sum by (namespace) (irate(container_cpu_usage_seconds_total{image!=""}[5m]))
- name: increase-hour
  expr: sum by (service, code) (increase(http_requests_total[1h]))
  only: rule

# One pod's dashboard.
- name: pod-cpu
  expr: sum by (container) (rate(container_cpu_usage_seconds_total{namespace="$namespace", pod="$pod", container!=""}[5m]))
- name: pod-memory
  expr: container_memory_working_set_bytes{namespace="$namespace", pod="$pod", container!="", image!=""}
- name: pod-network
  expr: 8 * sum(irate(container_network_receive_bytes_total{pod="$pod"}[2m]))
- name: pod-age
  expr: time() - kube_pod_start_time{pod="$pod"}
- name: pod-on-node
  expr: sum by (pod) (rate(container_cpu_usage_seconds_total{pod="$pod", container!=""}[5m])) * on (pod) group_left (node) kube_pod_info
- name: pod-raw-points
  expr: container_memory_rss{pod="$pod"}[1h]
  only: rule
- name: pod-everything
  expr: count by (__name__) ({pod="$pod"})

# One node's dashboard, and the fleet's.
- name: node-cpu-modes
  expr: sum by (mode) (rate(node_cpu_seconds_total{instance="$instance"}[5m])) / scalar(count(count by (cpu) (node_cpu_seconds_total{instance="$instance"})))
- name: node-memory-used
  expr: node_memory_MemTotal_bytes{instance="$instance"} - node_memory_MemFree_bytes{instance="$instance"} - node_memory_Cached_bytes{instance="$instance"} - node_memory_Buffers_bytes{instance="$instance"}
- name: node-write-size
  expr: rate(node_disk_written_bytes_total{instance="$instance"}[5m]) / rate(node_disk_writes_completed_total{instance="$instance"}[5m])
- name: node-pods
  expr: sum by (pod) (container_memory_working_set_bytes{node="$node", container!=""})
- name: nodes-busy
  expr: 1 - avg without (cpu, mode) (rate(node_cpu_seconds_total{mode="idle"}[5m]))
- name: nodes-load-per-core
  expr: node_load1 / on (instance) count by (instance) (node_cpu_seconds_total{mode="idle"})
- name: nodes-disk-full
  expr: 100 * node_filesystem_avail_bytes{fstype!~"tmpfs|overlay"} / node_filesystem_size_bytes{fstype!~"tmpfs|overlay"} < 25
- name: nodes-named
  expr: sum by (instance) (rate(node_network_transmit_bytes_total[5m])) * on (instance) group_left (nodename, zone) node_uname_info
- name: nodes-traffic-both-ways
  expr: sum by (instance) (rate(node_network_receive_bytes_total[5m]) + rate(node_network_transmit_bytes_total[5m]))

# A namespace's and the cluster's resources.
- name: throttled-containers
  expr: sum by (namespace, pod, container) (increase(container_cpu_cfs_throttled_periods_total{namespace="$namespace", container!=""}[5m])) / sum by (namespace, pod, container) (increase(container_cpu_cfs_periods_total{namespace="$namespace", container!=""}[5m])) > 0.1
- name: throttled-everywhere
  expr: sum by (namespace, pod, container) (rate(container_cpu_cfs_throttled_periods_total{container!=""}[5m])) / sum by (namespace, pod, container) (rate(container_cpu_cfs_periods_total{container!=""}[5m])) > 0.3
- name: namespace-memory
  expr: sum by (pod) (container_memory_working_set_bytes{namespace="$namespace", container!=""})
- name: namespaces-by-regex
  expr: sum by (namespace) (rate(container_network_transmit_bytes_total{namespace=~"$namespaces"}[5m]))
- name: pods-by-prefix
  expr: sum by (pod) (container_memory_rss{pod=~"$service-.*", container!~"istio-.*|"})
- name: images-by-substring
  expr: count by (namespace) (container_threads{image=~".*/istio-proxy@.*", id=~"/kubepods.*burstable.*"})
- name: cluster-memory
  expr: sum(container_memory_working_set_bytes{container!=""})
- name: cluster-commitment
  expr: sum(kube_pod_container_resource_requests{resource="memory"}) / sum(node_memory_MemTotal_bytes)
- name: cpu-over-requests
  expr: sum by (namespace) (rate(container_cpu_usage_seconds_total{container!=""}[5m])) / sum by (namespace) (kube_pod_container_resource_requests{resource="cpu"})
- name: pods-by-phase
  expr: sum by (phase) (kube_pod_status_phase)
- name: restarts
  expr: increase(kube_pod_container_status_restarts_total[15m]) >= 0.5
- name: names-by-regex
  expr: sum by (__name__) ({__name__=~"container_memory_.+", namespace="$namespace"})
- name: series-by-job
  expr: count by (job) ({cluster=~".+"})
  only: rule

# Aggregations.
- name: avg-by-node
  expr: avg by (node) (container_memory_working_set_bytes{container="application"})
- name: max-without
  expr: max without (id, name, image, pod, node, instance) (container_memory_rss)
- name: min-by-namespace
  expr: min by (namespace) (kube_pod_status_ready{condition="true"})
- name: group-images
  expr: count(group by (image) (kube_pod_container_info))
- name: stddev-outliers
  expr: go_goroutines > on (service) group_left avg by (service) (go_goroutines) + 0.5 * stddev by (service) (go_goroutines)
- name: stdvar-by-namespace
  expr: stdvar by (namespace) (rate(process_cpu_seconds_total[5m]))
- name: quantile-by-namespace
  expr: quantile by (namespace) (0.95, rate(container_cpu_usage_seconds_total{container!=""}[5m]))
- name: count-values-few
  expr: count_values("shares", container_spec_cpu_shares)
- name: count-values-many
  expr: count_values("threads", container_threads{namespace="$namespace"})
- name: topk-series
  expr: topk(10, rate(container_cpu_usage_seconds_total{container!=""}[5m]))
- name: topk-of-sums
  expr: topk by (namespace) (3, sum by (namespace, pod) (rate(container_cpu_usage_seconds_total[5m])))
- name: topk-at-end
  expr: sum by (pod) (rate(container_cpu_usage_seconds_total[5m])) and topk(5, sum by (pod) (rate(container_cpu_usage_seconds_total[15m] @ end())))
- name: bottomk-disks
  expr: bottomk(5, node_filesystem_avail_bytes)
- name: limitk
  expr: limitk(10, container_memory_rss)
  any_choice: true
- name: limit-ratio
  expr: avg(limit_ratio(0.5, container_memory_rss))

# Joins and set operators.
- name: join-one-to-one
  expr: container_memory_rss{namespace="$namespace"} / container_memory_working_set_bytes{namespace="$namespace"}
- name: join-two-large-sides
  expr: max by (namespace) (container_memory_rss / container_memory_working_set_bytes)
- name: join-on-limits
  expr: container_memory_working_set_bytes{container!=""} / on (namespace, pod, container) kube_pod_container_resource_limits{resource="memory"} > 0.8
- name: join-ignoring
  expr: rate(http_requests_total{service="$service", code="500"}[5m]) / ignoring (code) rate(http_requests_total{service="$service", code="200"}[5m])
- name: join-share-of-total
  expr: rate(node_cpu_seconds_total{instance="$instance"}[5m]) / ignoring (mode) group_left sum without (mode) (rate(node_cpu_seconds_total{instance="$instance"}[5m]))
- name: join-by-team
  expr: sum by (label_team) (rate(container_cpu_usage_seconds_total{container!=""}[5m]) * on (namespace, pod) group_left (label_team) kube_pod_labels)
- name: join-group-right
  expr: sum by (owner_name) (kube_pod_owner{namespace="$namespace"} * on (namespace, pod) group_right (owner_name) container_memory_working_set_bytes{container!=""})
- name: join-deduplicated-info
  expr: sum by (host_ip) (container_memory_rss{image!=""} * on (namespace, pod) group_left (host_ip) topk by (namespace, pod) (1, max by (namespace, pod, host_ip) (kube_pod_info)))
- name: join-chain
  expr: sum by (label_team, host_ip) (rate(container_network_receive_bytes_total{namespace="$namespace"}[5m]) * on (namespace, pod) group_left (label_team) kube_pod_labels * on (namespace, pod) group_left (host_ip) kube_pod_info)
- name: join-running-requests
  expr: sum by (namespace) (kube_pod_container_resource_requests{resource="cpu"} * on (namespace, pod) group_left max by (namespace, pod) (kube_pod_status_phase{phase=~"Pending|Running"} == 1))
- name: join-with-fill
  expr: sum by (namespace) (kube_pod_info) - fill (0) sum by (namespace) (up)
- name: join-bool
  expr: sum by (namespace) (container_memory_rss > bool container_memory_cache)
- name: join-info
  expr: sum by (service_version) (info(rate(http_requests_total{namespace="$namespace"}[5m])))
- name: and-ready
  expr: sum by (namespace) (container_threads and on (namespace, pod) kube_pod_status_ready{condition="true"} == 1)
- name: unless-scraped
  expr: count by (namespace) (kube_pod_info unless on (namespace, pod) up)
- name: unless-offset
  expr: count(kube_pod_info unless kube_pod_info offset 15m) or vector(0)
- name: or-two-metrics
  expr: sum by (namespace) (rate(process_cpu_seconds_total[5m]) or on (namespace, pod) rate(container_cpu_usage_seconds_total{container="application"}[5m]))
- name: or-vector
  expr: sum(rate(http_requests_total{code=~"5.."}[5m])) or vector(0)
- name: arithmetic
  expr: sum((-go_goroutines % 7) ^ 2 atan2 go_memstats_heap_inuse_bytes != 0 <= 1)

# A service's requests, errors and classic histograms.
- name: service-requests
  expr: sum by (handler, code) (rate(http_requests_total{service="$service"}[5m]))
- name: error-ratio
  expr: sum by (service) (rate(http_requests_total{code=~"5.."}[5m])) / sum by (service) (rate(http_requests_total[5m]))
- name: targets-down
  expr: 100 * count by (job, namespace) (up == 0) / count by (job, namespace) (up) > 5
- name: mean-latency
  expr: sum by (service) (rate(http_request_duration_seconds_sum[5m])) / sum by (service) (rate(http_request_duration_seconds_count[5m]))
- name: classic-quantile
  expr: histogram_quantile(0.99, sum by (service, le) (rate(http_request_duration_seconds_bucket[5m])))
- name: classic-quantile-service
  expr: histogram_quantile(0.95, sum by (handler, le) (rate(http_request_duration_seconds_bucket{service="$service"}[5m])))
- name: classic-quantile-unsummed
  expr: max by (service) (histogram_quantile(0.9, rate(http_request_duration_seconds_bucket[5m])))
- name: classic-quantiles
  expr: histogram_quantiles(sum by (le) (rate(http_request_duration_seconds_bucket{namespace="$namespace"}[5m])), "quantile", 0.5, 0.9, 0.99)
  metricsql: histogram_quantiles("quantile", 0.5, 0.9, 0.99, sum by (le) (rate(http_request_duration_seconds_bucket{namespace="$namespace"}[5m])))
- name: classic-heatmap
  expr: sum by (le) (increase(http_request_duration_seconds_bucket{namespace="$namespace"}[1m]))
- name: classic-apdex
  expr: (sum by (service) (rate(http_request_duration_seconds_bucket{le="0.1"}[5m])) + sum by (service) (rate(http_request_duration_seconds_bucket{le="0.5"}[5m]))) / 2 / sum by (service) (rate(http_request_duration_seconds_count[5m]))
- name: classic-fraction
  expr: histogram_fraction(0, 0.25, sum by (le) (rate(http_request_duration_seconds_bucket{service="$service"}[5m])))

# Native histograms.
- name: native-quantile
  expr: histogram_quantile(0.99, sum by (service) (rate(rpc_duration_seconds[5m])))
  metricsql: histogram_quantile(0.99, sum by (service, vmrange) (rate(rpc_duration_seconds_bucket[5m])))
- name: native-quantile-service
  expr: histogram_quantile(0.95, sum by (handler) (rate(rpc_duration_seconds{service="$service"}[5m])))
  metricsql: histogram_quantile(0.95, sum by (handler, vmrange) (rate(rpc_duration_seconds_bucket{service="$service"}[5m])))
- name: native-quantile-unsummed
  expr: histogram_quantile(0.9, rate(rpc_duration_seconds{service="$service"}[5m]))
  metricsql: histogram_quantile(0.9, rate(rpc_duration_seconds_bucket{service="$service"}[5m]))
- name: native-count
  expr: sum by (service) (histogram_count(rate(rpc_duration_seconds[5m])))
  metricsql: sum by (service) (rate(rpc_duration_seconds_count[5m]))
- name: native-sum
  expr: histogram_sum(sum by (service) (increase(rpc_duration_seconds{namespace="$namespace"}[5m])))
  metricsql: sum by (service) (increase(rpc_duration_seconds_sum{namespace="$namespace"}[5m]))
- name: native-avg
  expr: histogram_avg(rate(rpc_duration_seconds{pod="$pod"}[5m]))
  metricsql: rate(rpc_duration_seconds_sum{pod="$pod"}[5m]) / rate(rpc_duration_seconds_count{pod="$pod"}[5m])
- name: native-fraction
  expr: histogram_fraction(0, 0.1, sum by (service) (rate(rpc_duration_seconds{namespace="$namespace"}[5m])))
  metricsql: histogram_share(0.1, sum by (service, vmrange) (rate(rpc_duration_seconds_bucket{namespace="$namespace"}[5m])))
- name: native-stddev
  expr: histogram_stddev(sum(rate(rpc_duration_seconds{service="$service"}[5m])))
  metricsql: histogram_stddev(sum by (vmrange) (rate(rpc_duration_seconds_bucket{service="$service"}[5m])))
- name: native-stdvar
  expr: histogram_stdvar(sum(irate(rpc_duration_seconds{service="$service"}[2m])))
  metricsql: histogram_stdvar(sum by (vmrange) (irate(rpc_duration_seconds_bucket{service="$service"}[2m])))
- name: native-trimmed
  expr: histogram_avg(sum(rate(rpc_duration_seconds{service="$service"}[5m])) </ 0.25 >/ 0.0625)
- name: native-heatmap
  expr: sum(rate(rpc_duration_seconds{namespace="$namespace"}[5m]))
  metricsql: sum(sum by (vmrange) (rate(rpc_duration_seconds_bucket{namespace="$namespace"}[5m])))

# Functions of ranges.
- name: avg-over-time
  expr: sum by (namespace) (avg_over_time(container_memory_working_set_bytes[10m]))
- name: max-over-time
  expr: max by (namespace) (max_over_time(container_memory_working_set_bytes[15m]))
- name: min-over-time
  expr: min_over_time(up[10m]) == 0
- name: sum-and-count-over-time
  expr: avg by (namespace) (sum_over_time(kube_pod_status_ready{condition="true"}[15m]) / count_over_time(kube_pod_status_ready{condition="true"}[15m]))
- name: last-over-time
  expr: sum by (namespace) (last_over_time(container_threads[10m]))
- name: first-over-time
  expr: sum by (namespace) (first_over_time(container_memory_cache[10m]))
- name: present-over-time
  expr: count by (namespace) (present_over_time(kube_pod_info[15m]))
- name: quantile-over-time
  expr: max by (namespace) (quantile_over_time(0.95, container_memory_working_set_bytes{container="application"}[15m]))
- name: stddev-over-time
  expr: abs(go_goroutines - avg_over_time(go_goroutines[15m])) / stddev_over_time(go_goroutines[15m]) > 1.5
- name: stdvar-over-time
  expr: avg by (namespace) (stdvar_over_time(container_threads[10m]))
- name: mad-over-time
  expr: mad_over_time(node_load1[15m])
- name: times-of-extremes
  expr: ts_of_max_over_time(node_load1[15m]) - ts_of_min_over_time(node_load1[15m])
  metricsql: tmax_over_time(node_load1[15m]) - tmin_over_time(node_load1[15m])
- name: times-of-ends
  expr: max by (namespace) (ts_of_last_over_time(container_threads[10m]) - ts_of_first_over_time(container_threads[10m]))
  metricsql: max by (namespace) (tlast_over_time(container_threads[10m]) - tfirst_over_time(container_threads[10m]))
- name: integral
  expr: sum by (service) (integral(go_memstats_heap_inuse_bytes[10m]))
  metricsql: sum by (service) (integrate(go_memstats_heap_inuse_bytes[10m]))
- name: changes
  expr: sum by (namespace) (changes(kube_pod_status_ready{condition="true"}[15m]))
- name: resets
  expr: sum by (service) (resets(http_requests_total[15m]))
- name: delta
  expr: max by (namespace) (delta(container_memory_rss[10m]))
- name: idelta
  expr: max by (service) (idelta(go_goroutines[2m]))
- name: deriv
  expr: max by (namespace) (deriv(container_memory_working_set_bytes[10m]))
- name: predict-linear
  expr: predict_linear(node_filesystem_avail_bytes[15m], 6 * 3600) < 0 and node_filesystem_avail_bytes / node_filesystem_size_bytes < 0.6
- name: smoothing
  expr: double_exponential_smoothing(go_memstats_heap_inuse_bytes{namespace="$namespace"}[10m], 0.3, 0.1)
  metricsql: holt_winters(go_memstats_heap_inuse_bytes{namespace="$namespace"}[10m], 0.3, 0.1)
- name: absent
  expr: absent(up{job="$service-canary"})
- name: absent-of-many
  expr: absent(container_threads{job="kubelet"}) or vector(0)
- name: absent-over-time
  expr: absent_over_time(http_requests_total{service="$service", code="418"}[10m])

# Functions of values, times and labels.
- name: rounding
  expr: round(sum by (pod) (container_memory_rss{namespace="$namespace"}) / 2^20, 10)
- name: ceil-and-floor
  expr: sum by (namespace) (ceil(rate(container_cpu_usage_seconds_total[5m]))) - sum by (namespace) (floor(container_threads / 10))
- name: clamps
  expr: avg by (instance) (clamp(clamp_min(clamp_max(rate(node_disk_io_time_seconds_total[5m]), 0.3), 0.03), 0.05, 0.25))
- name: logarithms
  expr: avg(ln(go_memstats_heap_inuse_bytes)) + avg(log2(go_goroutines)) + avg(log10(sqrt(exp(node_load1))))
- name: sign
  expr: sum by (namespace) (sgn(delta(container_memory_cache[5m])))
- name: trigonometry
  expr: sin(rad(node_load1)) + cos(node_load1 * pi()) + tan(node_timex_offset_seconds) + deg(asin(node_timex_offset_seconds)) + acos(node_timex_offset_seconds) + atan(node_load1)
- name: hyperbolic
  expr: sinh(node_timex_offset_seconds) + cosh(node_timex_offset_seconds) + tanh(node_load1) + asinh(node_load1) + acosh(node_load1 + 1) + atanh(node_timex_offset_seconds)
- name: staleness
  expr: max by (node) (time() - timestamp(container_threads))
- name: start-timestamp
  expr: count(start_timestamp(process_cpu_seconds_total)) or vector(0)
- name: working-hours
  expr: sum by (service) (rate(http_requests_total{code="500"}[5m])) and on () (hour() < 24 and minute() < 60 and day_of_week() < 7)
- name: dates
  expr: year(node_boot_time_seconds) * 10000 + month(node_boot_time_seconds) * 100 + day_of_month(node_boot_time_seconds) + day_of_year(node_boot_time_seconds) / days_in_month(node_boot_time_seconds)
- name: the-range-itself
  expr: sum(go_goroutines) * max_of(step(), 15) / min_of(range() + 1, end() - start() + 1)
- name: scalar-alone
  expr: scalar(sum(up))
- name: share-of-scalar
  expr: sum by (namespace) (container_memory_rss) / scalar(sum(node_memory_MemTotal_bytes))
- name: label-replace
  expr: sum by (workload) (label_replace(rate(container_cpu_usage_seconds_total{container!=""}[5m]), "workload", "$1", "pod", "(.+)-[0-9a-f]+-[0-9a-f]+"))
- name: label-replace-to-join
  expr: label_replace(node_load1, "host_ip", "$1", "instance", "(.+):.+") / on (host_ip) count by (host_ip) (kube_pod_info)
- name: label-join
  expr: sum by (place) (label_join(container_memory_working_set_bytes, "place", "/", "namespace", "container"))
- name: sort
  expr: sort(sum by (node) (rate(container_cpu_usage_seconds_total[5m])))
  only: rule
- name: sort-desc
  expr: sort_desc(sum by (namespace) (rate(container_cpu_usage_seconds_total[5m])))
- name: sort-by-label
  expr: sort_by_label(kube_pod_info, "node", "pod")
  only: rule
- name: sort-by-label-desc
  expr: sort_by_label_desc(sum by (service) (up{service!=""}), "service")
  only: rule

# Subqueries, offsets and @.
- name: subquery-peak
  expr: max_over_time(sum by (service) (rate(http_requests_total[2m]))[15m:1m])
- name: subquery-of-each-series
  expr: max by (namespace) (max_over_time(rate(container_cpu_usage_seconds_total{container!=""}[2m])[15m:30s]))
- name: subquery-quantile
  expr: quantile_over_time(0.9, sum by (pod) (rate(container_cpu_usage_seconds_total{namespace="$namespace"}[2m]))[15m:])
- name: subquery-of-a-condition
  expr: avg_over_time((sum by (service) (up) >= bool 2)[15m:15s])
- name: subquery-nested
  expr: max_over_time(deriv(sum by (service) (go_memstats_heap_inuse_bytes)[5m:30s])[8m:1m])
- name: subquery-at-start
  expr: sum by (service) (go_goroutines) / avg_over_time(sum by (service) (go_goroutines)[10m:1m] @ start())
- name: offset
  expr: sum by (service) (rate(http_requests_total[5m])) / sum by (service) (rate(http_requests_total[5m] offset 10m))
- name: offset-negative
  expr: sum(node_load1 offset -15s)

# Sealed history.
- name: history-day-before
  expr: sum by (service) (rate(nginx_ingress_controller_requests[5m])) / sum by (service) (rate(nginx_ingress_controller_requests[5m] offset 1d))
- name: history-burn-rates
  expr: sum by (service) (rate(nginx_ingress_controller_requests{status="500"}[6h])) / sum by (service) (rate(nginx_ingress_controller_requests[6h])) > 0.001 and sum by (service) (rate(nginx_ingress_controller_requests{status="500"}[30m])) / sum by (service) (rate(nginx_ingress_controller_requests[30m])) > 0.001
- name: history-error-budget
  expr: 1 - sum by (service) (increase(nginx_ingress_controller_requests{namespace=~"$namespaces", status="500"}[3d])) / sum by (service) (increase(nginx_ingress_controller_requests{namespace=~"$namespaces"}[3d]))
  only: rule
- name: history-three-days
  expr: sum by (namespace) (rate(nginx_ingress_controller_requests[20m]))
  only: panel
  span: 72h
  step: 5m
- name: history-one-node
  expr: node_memory_MemAvailable_bytes{instance="$instance"}
  only: panel
  span: 24h
  step: 1m
- name: history-lowest
  expr: min_over_time(node_memory_MemAvailable_bytes[1d])
- name: history-forecast
  expr: predict_linear(node_memory_MemAvailable_bytes[6h], 86400)
- name: history-subquery
  expr: max_over_time(sum by (service) (rate(nginx_ingress_controller_requests[5m]))[1d:5m])
  only: rule

# What a dashboard's variables and the editor's completion ask.
- name: metric-names
  list: label/__name__/values
- name: metric-names-of-days
  list: label/__name__/values
  span: 72h
- name: label-names
  list: labels
- name: label-names-of-metric
  list: labels
  expr: container_cpu_usage_seconds_total
- name: all-pods
  list: label/pod/values
- name: namespaces
  list: label/namespace/values
  expr: kube_pod_info{cluster="production-eu-west-1"}
- name: pods-of-namespace
  list: label/pod/values
  expr: '{namespace="$namespace"}'
- name: pods-of-days
  list: label/pod/values
  expr: kube_pod_info{namespace=~"$namespaces"}
  span: 72h
- name: handlers
  list: label/handler/values
  expr: http_request_duration_seconds_bucket
- name: series-of-pod
  list: series
  expr: '{pod="$pod", job=~"kube.*"}'
- name: series-of-metric
  list: series
  expr: kube_pod_info
