package world

import (
	"fmt"
	"strconv"
	"time"
)

// A host's series are numbered by slot. The first two are what rules watch,
// and are each a metric of their own; the rest come eight to a metric.
const (
	UpSlot   = 0
	LoadSlot = 1

	slotsPerMetric = 8
	breachLevel    = 100
	histogramName  = "histogram_verify"
)

// Any stands for every host, rack or metric.
const Any = -1

// Label is a name and a value.
type Label struct{ Name, Value string }

var regions = [...]string{"eu-west", "eu-north", "us-east", "us-west", "ap-south"}

// Metric returns the number of the metric that a slot belongs to.
func Metric(slot int) int {
	if slot <= LoadSlot {
		return slot
	}
	return 2 + (slot-2)/slotsPerMetric
}

// Slots returns the slots [from, to) of a metric, or of Any.
func (w *World) Slots(metric int) (from, to int) {
	switch {
	case metric == Any:
		return 0, w.SeriesPerHost
	case metric <= LoadSlot:
		return metric, metric + 1
	}
	from = 2 + (metric-2)*slotsPerMetric
	return from, min(from+slotsPerMetric, w.SeriesPerHost)
}

func metricName(metric int) string {
	switch metric {
	case UpSlot:
		return "verify_up"
	case LoadSlot:
		return "verify_load"
	}
	return "verify_m" + strconv.Itoa(metric)
}

// Labels returns a series' labels, sorted by name.
func (w *World) Labels(host, slot int) [5]Label {
	return [...]Label{
		{"__name__", metricName(Metric(slot))},
		{"host", strconv.Itoa(host)},
		{"rack", strconv.Itoa(w.Hosts[host].Rack)},
		{"region", regions[host%len(regions)]},
		{"slot", strconv.Itoa(slot)},
	}
}

// HistogramLabels returns the labels of a host's native histogram, whose sum is the value of its LoadSlot.
func (w *World) HistogramLabels(host int) [5]Label {
	ls := w.Labels(host, LoadSlot)
	ls[0].Value = histogramName
	return ls
}

// Format is how a host writes its requests.
type Format int

const (
	RemoteWrite2 Format = iota // these hosts alone have a native histogram
	RemoteWrite1
	OTLP
	LineProtocol
	Formats = iota
)

// Format deals the formats to the steady hosts in turn. A surge takes the one that is cheapest to send, and a relay or a pair the one that all of them take.
func (w *World) Format(host int) Format {
	if h := &w.Hosts[host]; h.Role != Steady || w.Tenants[h.Tenant].Relay != "" || w.Paired(host) {
		return RemoteWrite1
	}
	return Format(host % Formats)
}

// Value is what a series measures at a scrape. It is never under 1, so a sum misses any point that is left out.
func (w *World) Value(host, slot, scrape int) float64 {
	noise := mix(w.Seed ^ uint64(host)<<40 ^ uint64(slot)<<28 ^ uint64(scrape))
	switch {
	case slot == UpSlot:
		return 1
	case slot == LoadSlot && covers(w.Hosts[host].breaches, scrape):
		return float64(100*breachLevel+100+noise%5000) / 100
	case slot%16 == 3: // every bit of the mantissa in use
		return 1 + float64(noise>>12)/(1<<52)
	case slot%4 == 2: // a counter
		return float64(1 + 17*uint64(scrape) + noise%17)
	case slot%4 == 0:
		return float64(slot)
	}
	return float64(100+noise%5000) / 100
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Shape is the kind of answer that a Question asks for.
type Shape string

const (
	Raw   Shape = "raw"   // the points themselves
	Count Shape = "count" // how many, for each host of a rack or each rack of a tenant
	Sum   Shape = "sum"   // their sum, grouped as Count
	List  Shape = "list"  // only the labels of the series that have any

	Joined     Shape = "joined"     // the Sum, by way of a join and each set operator
	Histograms Shape = "histograms" // the Sum of the LoadSlot, from the hosts' native histograms
)

// A Question is a query whose right answer is known. It covers Steps windows
// laid end to end, the last of which is (End-Window, End]. A Raw one and a List have one step.
type Question struct {
	Shape                      Shape
	Tenant, Rack, Host, Metric int
	End, Window                int64
	Steps                      int
}

// Begin is the time just before the first that the question covers.
func (q Question) Begin() int64 { return q.End - int64(q.Steps)*q.Window }

// PromQL is the question's expression, or a List's selector.
func (q Question) PromQL() string {
	name := `__name__=~"verify_.+"`
	scope := ""
	by := "rack"
	if q.Metric != Any {
		name = fmt.Sprintf("__name__=%q", metricName(q.Metric))
	}
	if q.Rack != Any {
		scope = fmt.Sprintf(`,rack="%d"`, q.Rack)
		by = "host"
	}
	if q.Host != Any {
		scope += fmt.Sprintf(`,host="%d"`, q.Host)
	}
	points := func(name string) string { return fmt.Sprintf("{%s%s}[%dms]", name, scope, q.Window) }
	switch q.Shape {
	case List:
		return "{" + name + scope + "}"
	case Raw:
		return points(name)
	case Joined: // a host is up, with 1, in any window in which it has an acknowledged point
		return fmt.Sprintf("sum by (%[1]s) (sum_over_time(%[2]s) * on (host) group_left (region) max_over_time(%[3]s)"+
			" and on (host) count_over_time(%[3]s) unless on (host) min_over_time(%[3]s) > 1 or 0 * count_over_time(%[2]s))",
			by, points(name), points(`__name__="verify_up"`))
	case Histograms:
		return fmt.Sprintf("sum by (%s) (histogram_sum(sum_over_time(%s)))", by, points(`__name__="`+histogramName+`"`))
	}
	return fmt.Sprintf("sum by (%s) (%s_over_time(%s))", by, q.Shape, points(name))
}

// Covered returns the hosts that a question reads.
func (w *World) Covered(q Question) []int {
	if q.Host != Any {
		return []int{q.Host}
	}
	racks := w.Tenants[q.Tenant].Racks
	if q.Rack != Any {
		racks = []int{q.Rack}
	}
	var hosts []int
	for _, r := range racks {
		for h := w.Racks[r].From; h < w.Racks[r].To; h++ {
			if q.Shape != Histograms || w.Format(h) == RemoteWrite2 {
				hosts = append(hosts, h)
			}
		}
	}
	return hosts
}

// Clock turns an offset from Start into a timestamp.
func (w *World) Clock(at time.Duration) int64 { return w.Start + at.Milliseconds() }

// Offset turns a timestamp into an offset from Start.
func (w *World) Offset(t int64) time.Duration { return time.Duration(t-w.Start) * time.Millisecond }
