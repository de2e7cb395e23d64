package pager

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/panel"
)

// A Mix is the kinds of rule that a fleet has. It is the value of a flag.
type Mix string

const (
	// Thresholds are alerts on one host or one service, over five minutes at most. The zero value means these too.
	Thresholds Mix = "thresholds"
	// Real has such groups, and one in six each of Kubernetes-style joins and of burn rates, both with recording rules.
	Real Mix = "real"
)

func (m *Mix) Type() string   { return "name" }
func (m *Mix) String() string { return string(*m) }

func (m *Mix) Set(text string) error {
	if *m = Mix(text); *m != Thresholds && *m != Real {
		return fmt.Errorf("the mixes are %s and %s", Thresholds, Real)
	}
	return nil
}

// A Record is a recording rule, and the panel whose values it must write.
type Record struct {
	Panel panel.Panel
	// Selector selects what it writes, and Query gives that the labels of the Panel.
	Selector, Query string
	Group           string
}

// Records lists the recording rules.
func (p *Pager) Records() (records []Record) {
	for _, g := range p.Groups {
		for _, r := range g.rules {
			if r.record != nil {
				record := *r.record
				record.Group = g.Name
				records = append(records, record)
			}
		}
	}
	return records
}

// A groupWriter draws the rules of one group.
type groupWriter struct {
	tenant *fleet.Tenant
	gap    time.Duration
	rng    *rand.Rand
	first  int // the number of the group's first rule in the fleet
	rules  []*rule
}

// write returns n rules. Each is after those that it reads.
func (w *groupWriter) write(mix Mix, n int) []*rule {
	add := w.addThreshold
	if mix == Real {
		add = []func(){w.addKubernetes, w.addBurnRates, add}[min(w.rng.IntN(6), 2)]
	}
	for len(w.rules) < n {
		add()
	}
	return w.rules[:n]
}

func (w *groupWriter) number() int { return w.first + len(w.rules) }

func (w *groupWriter) drawHost() *fleet.Host { return w.tenant.Hosts[w.rng.IntN(len(w.tenant.Hosts))] }

func (w *groupWriter) addThreshold() {
	r := newRule(w.drawHost(), w.gap, w.rng)
	r.name += fmt.Sprint(w.number())
	w.rules = append(w.rules, r)
}

// drawServices returns one service or more, and all their hosts.
func (w *groupWriter) drawServices(most int) (services []*fleet.Service, hosts []*fleet.Host) {
	for range 1 + w.rng.IntN(most) {
		if s := w.drawHost().Service; !slices.Contains(services, s) {
			services, hosts = append(services, s), append(hosts, s.Hosts...)
		}
	}
	return services, hosts
}

func (w *groupWriter) alert(name string, c cause, hosts []*fleet.Host, format string, args ...any) {
	w.rules = append(w.rules, &rule{name: fmt.Sprint(name, w.number()), cause: c, hosts: hosts, expr: fmt.Sprintf(format, args...)})
}

// record adds a recording rule of a panel that is summed by one label, and returns its selector.
func (w *groupWriter) record(name, by string, p panel.Panel, hosts []*fleet.Host) string {
	selector := fmt.Sprintf(`%s{rule="%d"}`, name, w.number())
	record := &Record{Panel: p, Selector: selector, Query: fmt.Sprintf("sum by (%s) (%s)", by, selector)}
	w.rules = append(w.rules, &rule{name: name, number: w.number(), expr: p.Query(), hosts: hosts, record: record})
	return selector
}

// addKubernetes adds rules of the shapes that the usual mixins for Kubernetes have, over a namespace of a few services.
func (w *groupWriter) addKubernetes() {
	services, hosts := w.drawServices(8)
	namespace := panel.OfServices(services)
	of := func(metric, more string) string { return w.tenant.Selector(metric, more+namespace) }
	info := fmt.Sprintf("* on (host) group_left (os) max by (host, os) (%s)", of("node_os_info", ""))
	switch w.rng.IntN(8) {
	case 0:
		busy := w.record("host:cpu_busy:rate5m", "host", panel.BusyCores(services), hosts)
		w.alert("CPUSaturated", never, hosts, "max by (host) (%s) %s > 64", busy, info)
	case 1:
		w.alert("CPUThrottled", never, hosts, "sum by (host) (increase(%s[5m])) / sum by (host) (increase(%s[5m])) > 0.9",
			of("node_cpu_seconds_total", `mode="iowait",`), of("node_cpu_seconds_total", ""))
	case 2:
		w.alert("MemoryOverQuota", never, hosts, "(%s / on (host, instance) %s) %s > 10",
			of("process_resident_memory_bytes", ""), of("node_memory_available_bytes", ""), info)
	case 3:
		w.alert("VolumeFillingUp", breach, hosts, "max by (host) (%s) > %v and on (host) predict_linear(%s[1h], 4 * 3600) < 1e15",
			of(fleet.BreachMetric, ""), fleet.BreachLevel, of("node_filesystem_avail_bytes", ""))
	case 4:
		w.alert("CrashLooping", never, hosts, "max by (host) (changes(%s[15m])) %s > 100", of("node_boot_time_seconds", ""), info)
	case 5:
		w.alert("NetworkErrors", never, hosts, "rate(%s[2m]) / (rate(%s[2m]) > 0) > 0.5",
			of("node_network_receive_errs_total", ""), of("node_network_receive_bytes_total", ""))
	case 6:
		w.alert("LatencyHigh", never, hosts, "histogram_quantile(0.99, sum by (service, le) (rate(%s[5m]))) > 10",
			of("http_request_duration_seconds_bucket", ""))
	case 7:
		w.alert("DiskPressure", breach, hosts, "max by (host) (%s) %s > %v unless on (host) %s > 1e6",
			of(fleet.BreachMetric, ""), info, fleet.BreachLevel, of("queue_depth", ""))
	}
}

// addBurnRates adds the two alerts of an objective, each of a long window and a short one. For one objective in three the
// ratios are recorded. For one in ten the long windows are over their thresholds, as they are for hours after an outage.
func (w *groupWriter) addBurnRates() {
	const minute, budget = 60_000, 0.02
	services, hosts := w.drawServices(5)
	isRecorded, hasBurnt := w.rng.IntN(3) == 0, w.rng.IntN(10) == 0
	ratio := func(minutes int64) string {
		p := panel.ErrorRatios(services, minutes*minute)
		if isRecorded {
			return "max by (service) (" + w.record(fmt.Sprintf("service:errors:ratio_rate%dm", minutes), "service", p, hosts) + ")"
		}
		return p.Query()
	}
	for _, b := range []struct {
		long, short int64
		factor      float64
	}{{60, 5, 14.4}, {360, 30, 10}} {
		long, short, threshold := ratio(b.long), ratio(b.short), b.factor*budget
		if hasBurnt {
			threshold = 0
		}
		w.alert("ErrorBudgetBurn", never, hosts, "%s > %.3f and %s > %.3f", long, threshold, short, b.factor*budget)
	}
}
