package account

import (
	"slices"
	"strings"
	"time"
)

// Some of a node's metrics.
const (
	nodeCPU       = "process_cpu_seconds_total"
	nodeStarted   = "process_start_time_seconds"
	nodeMemory    = "process_resident_memory_bytes"
	nodeSeries    = "tidemark_shard_series"
	nodeLeads     = "tidemark_raft_leading_replicas"
	nodeDelay     = "tidemark_processor_delay_seconds"
	nodeWork      = `tidemark_processor_seconds_total{work="`
	writeSeconds  = "tidemark_intake_request_seconds"
	syncSeconds   = "tidemark_raft_wal_write_seconds"
	windowSeconds = "tidemark_rule_evaluation_delay_seconds"
)

// A machine is its samples, in order.
type machine []sample

// during begins with the last sample before from, so that counters miss nothing and no sample shows the next phase's fault.
func (m machine) during(from, to time.Time) machine {
	index := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(m, t, func(s sample, t time.Time) int { return s.At.Compare(t) })
		return i
	}
	return m[max(0, index(from)-1):index(to)]
}

// answered leaves out the samples in which the node did not answer.
func (m machine) answered() machine {
	return slices.DeleteFunc(slices.Clone(m), func(s sample) bool { return s.Values[nodeStarted] == 0 })
}

// increase is that of a counter, which begins anew with the node's process. The node's counters are 0 while it is down.
func (m machine) increase(name string) (sum float64) {
	ofNode := strings.HasPrefix(name, "tidemark_") || strings.HasPrefix(name, "process_")
	if ofNode {
		m = m.answered()
	}
	for i := 1; i < len(m); i++ {
		if now, before := m[i].Values, m[i-1].Values; ofNode && now[nodeStarted] != before[nodeStarted] {
			sum += now[name]
		} else {
			sum += max(0, now[name]-before[name])
		}
	}
	return sum
}

func (m machine) rate(name string) float64 {
	if len(m) < 2 {
		return 0
	}
	return m.increase(name) / m[len(m)-1].At.Sub(m[0].At).Seconds()
}

// rates are those of all counters with a prefix, by the rest of their names.
func (m machine) rates(prefix string) map[string]float64 {
	rates := map[string]float64{}
	for _, s := range m {
		for name := range s.Values {
			rest, ok := strings.CutPrefix(name, prefix)
			rest = strings.TrimSuffix(rest, `"}`)
			if _, done := rates[rest]; ok && !done {
				rates[rest] = m.rate(name)
			}
		}
	}
	return rates
}

func (m machine) gauge(name string) (values []float64) {
	for _, s := range m {
		values = append(values, s.Values[name])
	}
	return values
}

// meanMs is that of one of the node's histograms.
func (m machine) meanMs(name string) float64 {
	return 1000 * m.increase(name+"_sum") / max(1, m.increase(name+"_count"))
}

// over reports whether more than one in a hundred of a histogram's values were over a bucket's bound.
func (m machine) over(name, labels, bound string) bool {
	bucket := func(le string) float64 { return m.increase(name + "_bucket{" + labels + `le="` + le + `"}`) }
	all := bucket("+Inf")
	return all-bucket(bound) > max(1, all/100)
}

// rank returns the least value that so many percent are not above, or 0 if there are none.
func rank(values []float64, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)*percent+99)/100-1]
}

// A use is what a machine did in some time. Processor times are in cores.
type use struct {
	node, programs, interrupts, disk, withheld, idle float64
	work                                             map[string]float64 // divides node
	leads, gib, yardstickMs, delayMs                 float64
}

func (u use) cores() float64 {
	return u.node + u.programs + u.interrupts + u.disk + u.withheld + u.idle
}

func (m machine) use() use {
	up := m.answered()
	u := use{
		node: m.rate(nodeCPU), interrupts: m.rate(cpuInterrupts), disk: m.rate(cpuDisk), withheld: m.rate(cpuWithheld), idle: m.rate(cpuIdle),
		work: m.rates(nodeWork), leads: rank(up.gauge(nodeLeads), 50), gib: rank(up.gauge(nodeMemory), 100) / (1 << 30),
		yardstickMs: 1000 * rank(m.gauge(yardstick), 50), delayMs: 1000 * rank(up.gauge(nodeDelay), 50),
	}
	u.programs = m.rate(cpuBusy) - u.node
	// The kinds of work are brought up to date only every twenty seconds, so only their ratios are used.
	sum := 0.0
	for _, cores := range u.work {
		sum += cores
	}
	if sum == 0 {
		u.work, sum = map[string]float64{"not yet divided": 1}, 1
	}
	for kind := range u.work {
		u.work[kind] *= u.node / sum
	}
	return u
}
