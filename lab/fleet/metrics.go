package fleet

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// SeriesPerHost is the number of slots.
	SeriesPerHost = 60

	// BreachMetric is a gauge that is above BreachLevel during a breach, and only then.
	BreachMetric = "disk_used_ratio"
	BreachLevel  = 0.9
)

// A Slot is one of the series that every host has, from 0 to SeriesPerHost-1.
type Slot int

// Slots returns the slots of a metric.
func Slots(name string) (slots []Slot) {
	for i := range catalogue {
		if catalogue[i].name == name {
			slots = append(slots, Slot(i))
		}
	}
	return slots
}

// Labels returns the metric's name and the labels that set the slot apart, sorted by name.
// The slice must not be changed.
func (s Slot) Labels() []labels.Label { return catalogue[s].labels }

// Label returns the value of one of Labels, or "".
func (s Slot) Label(name string) string {
	for _, l := range catalogue[s].labels {
		if l.Name == name {
			return l.Value
		}
	}
	return ""
}

type shape uint8

const (
	one      shape = iota
	constant       // differs between hosts
	bootTime
	gauge     // wanders slowly, with noise on top
	stepwise  // changes every few minutes
	diskUsage // the gauge that breaches
	counter
	bucket // a counter plus the bucket before it
	count  // equal to the bucket before it
)

// A metric gives a slot its name and the look of its values.
type metric struct {
	name      string
	labels    []labels.Label
	shape     shape
	size      float64 // a typical gauge's value, or a typical counter's gain in a second
	noise     float64 // the part of a gauge that is new in every scrape
	precision precision
}

// A precision rounds down to a multiple of step/per. The zero value keeps all 53 bits.
type precision struct{ step, per float64 }

func (g precision) round(v float64) float64 {
	if g.step == 0 {
		return v
	}
	return math.Floor(v*g.per/g.step) * g.step / g.per
}

// catalogue is a small node exporter and one instrumented service. Only seven of its series
// are constant or nearly so, far fewer than on a real host, and four use every bit.
var catalogue = func() [SeriesPerHost]metric {
	var all []metric
	add := func(name string, s shape, size, noise float64, g precision, pairs ...string) {
		ls := []labels.Label{{Name: "__name__", Value: name}}
		for i := 0; i < len(pairs); i += 2 {
			ls = append(ls, labels.Label{Name: pairs[i], Value: pairs[i+1]})
		}
		all = append(all, metric{name: name, labels: ls, shape: s, size: size, noise: noise, precision: g})
	}
	whole := precision{1, 1}
	pages := precision{4096, 1}
	exact := precision{}
	decimals := func(n int) precision { return precision{1, math.Pow10(n)} }

	add("up", one, 1, 0, whole)
	add("node_os_info", one, 1, 0, whole, "os", "Debian GNU/Linux 13 (trixie)")
	add("node_boot_time_seconds", bootTime, 0, 0, whole)
	add("node_memory_total_bytes", constant, 32<<30, 0, precision{1 << 30, 1})
	add("process_max_fds", constant, 65536, 0, precision{1024, 1})

	add("node_load1", gauge, 2, 0.3, decimals(2))
	add("node_load5", gauge, 2, 0.03, decimals(2))
	add("node_temperature_celsius", gauge, 45, 0.03, decimals(1))
	add("node_memory_available_bytes", gauge, 8e9, 0.002, pages)
	add("node_memory_cached_bytes", stepwise, 4e9, 0, pages)
	add("node_filesystem_avail_bytes", gauge, 4e10, 0, pages, "device", "/dev/nvme0n1p1", "mountpoint", "/")
	add("node_filesystem_avail_bytes", stepwise, 5e11, 0, pages, "device", "/dev/nvme1n1", "mountpoint", "/var/lib/data")
	add("node_tcp_connections", gauge, 300, 0.1, whole)
	add("process_resident_memory_bytes", gauge, 5e8, 0.01, pages)
	add("process_open_fds", gauge, 80, 0.05, whole)
	add("go_goroutines", gauge, 200, 0.1, whole)
	add("go_gc_duration_seconds", stepwise, 1e-4, 0, decimals(9), "quantile", "0.5")
	add("go_gc_duration_seconds", stepwise, 3e-3, 0, decimals(9), "quantile", "1")
	add("queue_depth", gauge, 3, 1, whole)
	add("db_connections", gauge, 12, 0.3, whole, "pool", "primary")
	add("db_connections", gauge, 4, 0.3, whole, "pool", "replica")
	add("cpu_utilization", gauge, 0.2, 0.3, exact)
	add("cache_hit_ratio", gauge, 0.3, 0.05, exact)
	add(BreachMetric, diskUsage, 0, 0, exact)

	add("node_cpu_seconds_total", counter, 3, 0, decimals(2), "mode", "idle")
	add("node_cpu_seconds_total", counter, 0.02, 0, decimals(2), "mode", "iowait")
	add("node_cpu_seconds_total", counter, 0.2, 0, decimals(2), "mode", "system")
	add("node_cpu_seconds_total", counter, 0.8, 0, decimals(2), "mode", "user")
	add("process_cpu_seconds_total", counter, 0.5, 0, decimals(2))
	add("node_context_switches_total", counter, 4000, 0, whole)
	add("node_disk_read_bytes_total", counter, 2e4, 0, pages, "device", "nvme0n1")
	add("node_disk_written_bytes_total", counter, 3e5, 0, pages, "device", "nvme0n1")
	add("node_disk_io_time_seconds_total", counter, 0.03, 0, decimals(3), "device", "nvme0n1")
	for i, device := range []string{"eth0", "lo"} {
		traffic := []float64{4e5, 2e3}[i]
		add("node_network_receive_bytes_total", counter, traffic, 0, whole, "device", device)
		add("node_network_transmit_bytes_total", counter, traffic, 0, whole, "device", device)
		add("node_network_receive_errs_total", counter, 1e-4, 0, whole, "device", device)
	}
	add("jobs_processed_total", counter, 4, 0, whole, "queue", "default")
	add("jobs_processed_total", counter, 0.05, 0, whole, "queue", "retries")
	for i, code := range []string{"200", "404", "500"} {
		rate := []float64{40, 0.8, 0.05}[i]
		add("http_requests_total", counter, rate, 0, whole, "code", code, "method", "GET")
		add("http_requests_total", counter, rate/4, 0, whole, "code", code, "method", "POST")
	}
	for i, le := range []string{"0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1.0", "2.5", "10.0", "+Inf"} {
		rate := []float64{4, 9, 16, 11, 6, 3, 0.8, 0.2, 0.04, 0.005, 0.0005}[i]
		add("http_request_duration_seconds_bucket", bucket, rate, 0, whole, "le", le)
	}
	add("http_request_duration_seconds_count", count, 0, 0, whole)
	add("http_request_duration_seconds_sum", counter, 2.5, 0, exact)
	return [SeriesPerHost]metric(all)
}()
