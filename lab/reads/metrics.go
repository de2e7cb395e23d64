package reads

import (
	"math"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// dataVersion is part of a kept folder's name. Raise it when a seed comes to give other points.
const dataVersion = 1

// An exporter collects the series of a cluster, one target after the other.
type exporter struct {
	*cluster
	all    []*series
	target *target
}

func (c *cluster) makeSeries() []*series {
	e := &exporter{cluster: c}
	for _, n := range c.nodes {
		e.nodeExporter(n)
	}
	for _, w := range c.workloads {
		e.ingress(w)
	}
	for _, p := range c.pods {
		if p.died < c.end-recentSpan {
			e.lastWords(p)
			continue
		}
		e.cAdvisor(p)
		e.kubeState(p)
		if p.instrumented {
			e.application(p)
		}
	}
	return e.all
}

// scrape begins a target that lives as long as a pod, or for good.
func (e *exporter) scrape(seed uint64, p *pod, job, instance string, more ...string) *target {
	e.target = &target{
		seed: seed, epoch: e.end - 30*day, interval: 15 * second, from: e.end - recentSpan, until: math.MaxInt64, born: e.end - 20*day, restart: math.MaxInt64,
		labels: labels.FromStrings(append(more, "cluster", "production-eu-west-1", "prometheus", "monitoring/kube-prometheus", "job", job, "instance", instance)...),
	}
	if p != nil {
		e.target.from, e.target.until = max(e.target.from, p.born), p.died
		e.target.born, e.target.restart = p.born, p.restart
	}
	return e.target
}

// withHistory has the target's next series go back for days, with a point each minute.
func (e *exporter) withHistory() {
	old := *e.target
	old.from, old.interval = e.end-historySpan, minute
	e.target = &old
}

// add makes a series of the target. A nil shape makes a native histogram.
func (e *exporter) add(name string, values shape, more ...string) {
	if e.only != "" && name != e.only {
		return
	}
	b := labels.NewBuilder(e.target.labels).Set("__name__", name)
	for i := 0; i < len(more); i += 2 {
		b.Set(more[i], more[i+1])
	}
	s := &series{labels: b.Labels(), target: e.target}
	if seed := xxh3.HashStringSeed(name+strings.Join(more, ","), e.target.seed); values == nil {
		s.histogram = native(e.target, seed)
	} else {
		s.value = values(e.target, seed)
	}
	e.all = append(e.all, s)
}

func (e *exporter) nodeExporter(n *node) {
	e.scrape(n.seed, nil, "node-exporter", n.ip+":9100", "namespace", "monitoring", "pod", "node-exporter-"+hex(n.seed, 7), "endpoint", "http-metrics")
	e.add("up", constant(1))
	e.add("node_uname_info", constant(1), "nodename", n.name, "release", "6.1."+strconv.Itoa(100+int(n.seed%3))+"-eks", "zone", n.zone)
	e.add("node_boot_time_seconds", constant(float64((e.end-20*day-int64(n.seed%uint64(90*day)))/1000)))
	e.add("node_load1", gauge(6, 100))
	e.add("node_timex_offset_seconds", gauge(0.0004, 1e9))
	e.add("node_memory_MemTotal_bytes", constant(64<<30))
	for _, kind := range []string{"MemFree", "Cached", "Buffers"} {
		e.add("node_memory_"+kind+"_bytes", gauge(3<<30, 1./4096))
	}
	for cpu := range 16 {
		for i, mode := range strings.Fields("idle user system iowait softirq steal irq nice") {
			e.add("node_cpu_seconds_total", counter([]float64{0.4, 0.2, 0.05, 0.01, 0.005, 0.001, 0, 0}[i], 100), "cpu", strconv.Itoa(cpu), "mode", mode)
		}
	}
	for i := range 4 {
		disk, link := "nvme"+strconv.Itoa(i)+"n1", "eni"+hex(mix(n.seed, int64(i)), 11)
		e.add("node_disk_io_time_seconds_total", counter(0.1, 1000), "device", disk)
		e.add("node_disk_written_bytes_total", counter(2e6, 1./512), "device", disk)
		e.add("node_disk_writes_completed_total", counter(80, 1), "device", disk)
		e.add("node_network_receive_bytes_total", counter(3e6, 1), "device", link)
		e.add("node_network_transmit_bytes_total", counter(3e6, 1), "device", link)
	}
	for i, mount := range strings.Fields("/ /boot /run /var/lib/containerd /var/lib/kubelet /var/log /mnt/data /mnt/scratch") {
		fs := []string{"device", "/dev/nvme0n1p" + strconv.Itoa(i), "mountpoint", mount, "fstype", []string{"ext4", "xfs", "tmpfs"}[i%3]}
		e.add("node_filesystem_size_bytes", constant(200<<30), fs...)
		e.add("node_filesystem_avail_bytes", gauge(40<<30, 1./4096), fs...)
	}
	e.withHistory()
	e.add("node_memory_MemAvailable_bytes", gauge(12<<30, 1./4096))
}

func (e *exporter) ingress(w *workload) {
	e.scrape(w.seed, nil, "ingress-nginx", "100.63.0.10:10254", "namespace", w.namespace, "service", w.name, "host", w.name+"."+w.team+".example.com")
	e.withHistory()
	for i, status := range []string{"200", "404", "500"} {
		e.add("nginx_ingress_controller_requests", counter([]float64{90, 2, 0.3}[i], 1), "status", status)
	}
}

func (e *exporter) cAdvisor(p *pod) {
	for i, container := range []string{"", "application", "istio-proxy"} {
		seed := mix(p.seed, int64(10+i))
		cgroup := "/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod" + strings.ReplaceAll(p.uid, "-", "_") + ".slice"
		own := []string{"id", cgroup}
		if container != "" {
			own = []string{"id", cgroup + "/cri-containerd-" + hex(seed, 64) + ".scope", "name", hex(seed, 64), "container", container, "image", p.image(container)}
		}
		own = append(own, "namespace", p.namespace, "pod", p.name, "node", p.node.name, "metrics_path", "/metrics/cadvisor")
		e.scrape(seed, p, "kubelet", p.node.ip+":10250", own...).ownStamps = true
		e.add("container_cpu_usage_seconds_total", counter(0.15, 1e6))
		e.add("container_cpu_cfs_periods_total", counter(5, 1))
		e.add("container_cpu_cfs_throttled_periods_total", counter(0.4, 1))
		e.add("container_memory_working_set_bytes", gauge(300<<20, 1./4096))
		e.add("container_memory_rss", gauge(200<<20, 1./4096))
		e.add("container_memory_cache", gauge(50<<20, 1./4096))
		e.add("container_fs_reads_bytes_total", counter(100, 1./4096), "device", "/dev/nvme0n1")
		e.add("container_fs_writes_bytes_total", counter(9000, 1./4096), "device", "/dev/nvme0n1")
		e.add("container_threads", gauge(30, 1))
		e.add("container_oom_events_total", constant(0))
		e.add("container_start_time_seconds", constant(float64(p.born/1000)))
		e.add("container_spec_cpu_shares", constant(float64(uint64(128)<<(p.workload.seed%5))))
		if container == "" {
			for _, way := range []string{"receive", "transmit"} {
				e.add("container_network_"+way+"_bytes_total", counter(2e5, 1), "interface", "eth0")
				e.add("container_network_"+way+"_packets_total", counter(300, 1), "interface", "eth0")
			}
		}
	}
}

func (p *pod) image(container string) string {
	return "registry.example.com/" + p.team + "/" + container + "@sha256:" + hex(p.workload.seed, 64)
}

// kubeStateOf begins a pod's share of kube-state-metrics, which is one target for the whole cluster.
func (e *exporter) kubeStateOf(p *pod) *target {
	tg := e.scrape(e.nodes[0].seed+1, p, "kube-state-metrics", "100.63.0.20:8080", "namespace", p.namespace, "pod", p.name, "uid", p.uid)
	tg.slow, tg.restart = true, math.MaxInt64
	return tg
}

func (e *exporter) podInfo(p *pod) {
	e.add("kube_pod_info", constant(1), "node", p.node.name, "pod_ip", p.ip, "host_ip", p.node.ip, "created_by_kind", "ReplicaSet", "created_by_name", p.replicaSet)
}

// lastWords leaves a pod of the days before in the index of the sealed blocks.
func (e *exporter) lastWords(p *pod) {
	e.kubeStateOf(p).from = p.died - 5*minute
	e.podInfo(p)
}

func (e *exporter) kubeState(p *pod) {
	e.kubeStateOf(p)
	e.podInfo(p)
	e.add("kube_pod_owner", constant(1), "owner_kind", "ReplicaSet", "owner_name", p.replicaSet)
	e.add("kube_pod_labels", constant(1), "label_app_kubernetes_io_name", p.workload.name, "label_team", p.team)
	e.add("kube_pod_start_time", constant(float64(p.born/1000)))
	for i, phase := range strings.Fields("Running Pending Failed Succeeded Unknown") {
		e.add("kube_pod_status_phase", state(uint64(i), 5, p.seed), "phase", phase)
	}
	for i, condition := range strings.Fields("true false unknown") {
		e.add("kube_pod_status_ready", state(uint64(i), 3, p.seed), "condition", condition)
	}
	size := float64(uint64(1) << (p.workload.seed % 4))
	for _, container := range []string{"application", "istio-proxy"} {
		for i, kind := range []string{"requests", "limits"} {
			name, times := "kube_pod_container_resource_"+kind, size*float64(1+i)
			e.add(name, constant(times/4), "container", container, "node", p.node.name, "resource", "cpu", "unit", "core")
			e.add(name, constant(times*(256<<20)), "container", container, "node", p.node.name, "resource", "memory", "unit", "byte")
		}
		e.add("kube_pod_container_info", constant(1), "container", container, "image", p.image(container))
		e.add("kube_pod_container_status_restarts_total", func(*target, uint64) func(int64) float64 {
			return func(t int64) float64 { return float64(p.seed%3) + float64(min(1, t/p.restart)) }
		}, "container", container)
	}
}

func (e *exporter) application(p *pod) {
	e.scrape(p.seed, p, p.workload.name, p.ip+":8080", "namespace", p.namespace, "pod", p.name, "service", p.workload.name, "container", "application", "endpoint", "http-metrics")
	up := state(0, 2, p.seed)
	if e.pair {
		// A pair's up is 0 only once neither half reaches the target, so as it changes the answer is neither half's.
		up = constant(float64(min(1, p.seed%24)))
	}
	e.add("up", up)
	e.add("target_info", constant(1), "service_version", "2."+strconv.Itoa(int(p.workload.seed%9))+".0", "cloud_availability_zone", p.node.zone)
	e.add("go_goroutines", gauge(200, 1))
	e.add("go_memstats_heap_inuse_bytes", gauge(120<<20, 1./8192))
	e.add("process_cpu_seconds_total", counter(0.1, 100))
	bounds := strings.Fields("0.005 0.01 0.025 0.05 0.1 0.25 0.5 1.0 2.5 5.0 10.0 +Inf")
	for i, route := range strings.Fields("orders orders/{id} customers/{id}/addresses search/suggestions sessions health") {
		handler, owner := "/api/v2/"+route, mix(p.seed, int64(100+i))
		for j, code := range []string{"200", "404", "500"} {
			e.add("http_requests_total", counter([]float64{8, 0.2, 0.05}[j], 1), "handler", handler, "method", []string{"GET", "POST"}[i%2], "code", code)
		}
		for j, le := range bounds {
			e.add("http_request_duration_seconds_bucket", cumulative(j, len(bounds), owner), "handler", handler, "le", le)
		}
		e.add("http_request_duration_seconds_count", cumulative(len(bounds)-1, len(bounds), owner), "handler", handler)
		e.add("http_request_duration_seconds_sum", counter(1.5, 1e9), "handler", handler)
		e.add("rpc_duration_seconds", nil, "handler", handler)
	}
}
