package panel

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/lab/fleet"
)

const fiveMinutes = 5 * 60_000

// An expr can write itself as PromQL, and work out its own value from the fleet alone.
type expr interface {
	fmt.Stringer
	// eval returns the value at t, given that no point before origin was ever sent.
	eval(origin, t int64) vector
}

// A vector maps the text of a set of labels to a value.
type vector map[string]float64

// A scope is the hosts that some matchers select.
type scope struct {
	tenant   *fleet.Tenant
	hosts    []*fleet.Host
	matchers string
}

// A source is a selector, bare or inside a function of a range.
type source struct {
	scope
	metric string // "" for all
	slots  []fleet.Slot
	fn     string // "", "rate", "max_over_time" or "count_over_time"
	window int64
	names  map[seriesID]string // remembered between steps
}

type seriesID struct {
	host       *fleet.Host
	generation int64
	slot       fleet.Slot
}

func (sc scope) latest(metric string) source {
	s := source{scope: sc, metric: metric, slots: fleet.Slots(metric), window: fiveMinutes, names: map[seriesID]string{}}
	if metric == "" {
		for slot := range fleet.Slot(fleet.SeriesPerHost) {
			s.slots = append(s.slots, slot)
		}
	}
	return s
}

func (sc scope) over(fn, metric string, window int64) source {
	s := sc.latest(metric)
	s.fn, s.window = fn, window
	return s
}

func (sc scope) rate(metric string) source { return sc.over("rate", metric, fiveMinutes) }

// where adds a matcher on a slot's label, and keeps the slots that have one of the values.
func (s source) where(matcher, label string, values ...string) source {
	if s.matchers != "" {
		matcher += "," + s.matchers
	}
	s.matchers = matcher
	s.slots = slices.DeleteFunc(slices.Clone(s.slots), func(slot fleet.Slot) bool {
		return !slices.Contains(values, slot.Label(label))
	})
	return s
}

func (s source) String() string {
	selector := s.tenant.Selector(s.metric, s.matchers)
	switch {
	case s.fn == "":
		return selector
	case s.window%60_000 == 0:
		return fmt.Sprintf("%s(%s[%dm])", s.fn, selector, s.window/60_000)
	}
	return fmt.Sprintf("%s(%s[%dms])", s.fn, selector, s.window)
}

// each yields every series that has a value at t, by its last scrape and its slot.
func (s source) each(origin, t int64, yield func(fleet.Scrape, fleet.Slot, float64)) {
	var scrapes []fleet.Scrape
	for _, h := range s.hosts {
		scrapes = slices.AppendSeq(scrapes[:0], h.Scrapes(max(origin, t-s.window+1), t+1))
		for rest := scrapes; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].Generation() == rest[0].Generation() {
				n++
			}
			for _, slot := range s.slots {
				if run := s.usable(rest[:n], slot); len(run) > 1 || (len(run) == 1 && s.fn != "rate") {
					yield(rest[n-1], slot, s.value(run, slot, t))
				}
			}
			rest = rest[n:]
		}
	}
}

// usable returns the scrapes that count for a slot. A stale marker ends a bare selector's series, and a range skips it.
func (s source) usable(run []fleet.Scrape, slot fleet.Slot) []fleet.Scrape {
	if s.fn == "" {
		run = run[len(run)-1:]
	}
	isStale := func(scrape fleet.Scrape) bool { return scrape.Stale(slot) }
	if slices.ContainsFunc(run, isStale) {
		return slices.DeleteFunc(slices.Clone(run), isStale)
	}
	return run
}

func (s source) value(run []fleet.Scrape, slot fleet.Slot, t int64) float64 {
	switch s.fn {
	case "rate":
		return rate(run, slot, t-s.window, t)
	case "count_over_time":
		return float64(len(run))
	case "max_over_time":
		highest := math.Inf(-1)
		for _, scrape := range run {
			highest = max(highest, scrape.Value(slot))
		}
		return highest
	}
	return run[len(run)-1].Value(slot)
}

// rate follows PromQL's definition: the gain between the first and last points, stretched
// to each edge of the window that is near enough, but not to before the counter was zero.
func rate(run []fleet.Scrape, slot fleet.Slot, from, to int64) float64 {
	first := run[0]
	last := run[len(run)-1]
	start := first.Value(slot)
	gain := last.Value(slot) - start
	for i, s := range run[1:] {
		if before := run[i]; s.Life() != before.Life() && s.Value(slot) < before.Value(slot) {
			gain += before.Value(slot)
		}
	}
	covered := float64(last.T-first.T) / 1000
	gap := covered / float64(len(run)-1)
	stretch := func(ms int64) float64 {
		if edge := float64(ms) / 1000; edge < gap*1.1 {
			return edge
		}
		return gap / 2
	}
	before := stretch(first.T - from)
	if gain > 0 {
		before = min(before, covered*start/gain)
	}
	return gain * (before + covered + stretch(to-last.T)) / covered / (float64(to-from) / 1000)
}

func (s source) eval(origin, t int64) vector {
	v := vector{}
	s.each(origin, t, func(scrape fleet.Scrape, slot fleet.Slot, value float64) {
		id := seriesID{scrape.Host, scrape.Generation(), slot}
		if s.names[id] == "" {
			own := slot.Labels()
			if s.fn != "" {
				own = own[1:]
			}
			s.names[id] = labels.New(append(scrape.Labels(), own...)...).String()
		}
		v[s.names[id]] = value
	})
	return v
}

// An aggregate is sum, avg, max or count, by one label or none.
type aggregate struct {
	op, by string
	of     source
}

func (a aggregate) String() string {
	if a.by == "" {
		return fmt.Sprintf("%s(%s)", a.op, a.of)
	}
	return fmt.Sprintf("%s by (%s) (%s)", a.op, a.by, a.of)
}

func (a aggregate) groupOf(h *fleet.Host, slot fleet.Slot) string {
	switch a.by {
	case "host":
		return h.Name
	case "service":
		return h.Service.Name
	case "region":
		return h.Region
	case "zone":
		return h.Zone
	}
	return slot.Label(a.by)
}

// groups maps each value of the label to the aggregate's value.
func (a aggregate) groups(origin, t int64) map[string]float64 {
	type total struct{ sum, max, count float64 }
	totals := map[string]*total{}
	a.of.each(origin, t, func(s fleet.Scrape, slot fleet.Slot, v float64) {
		name := a.groupOf(s.Host, slot)
		g := totals[name]
		if g == nil {
			g = &total{max: v}
			totals[name] = g
		}
		g.sum = g.sum + v
		g.max = max(g.max, v)
		g.count = g.count + 1
	})
	values := make(map[string]float64, len(totals))
	for name, g := range totals {
		switch a.op {
		case "sum":
			values[name] = g.sum
		case "avg":
			values[name] = g.sum / g.count
		case "max":
			values[name] = g.max
		case "count":
			values[name] = g.count
		}
	}
	return values
}

func (a aggregate) eval(origin, t int64) vector {
	v := vector{}
	for name, value := range a.groups(origin, t) {
		if name == "" {
			v["{}"] = value
		} else {
			v["{"+a.by+"="+strconv.Quote(name)+"}"] = value
		}
	}
	return v
}

type ratio struct{ part, whole aggregate }

func (r ratio) String() string { return fmt.Sprintf("%s / %s", r.part, r.whole) }

func (r ratio) eval(origin, t int64) vector {
	v := r.part.eval(origin, t)
	whole := r.whole.eval(origin, t)
	for name := range v {
		v[name] /= whole[name]
	}
	return v
}

// top is topk, of values that never tie.
type top struct {
	k  int
	of aggregate
}

func (p top) String() string { return fmt.Sprintf("topk(%d, %s)", p.k, p.of) }

func (p top) eval(origin, t int64) vector {
	v := p.of.eval(origin, t)
	names := slices.SortedFunc(maps.Keys(v), func(a, b string) int { return cmp.Compare(v[b], v[a]) })
	for _, name := range names[min(p.k, len(names)):] {
		delete(v, name)
	}
	return v
}

// A quantile is histogram_quantile of the request durations of a scope.
type quantile struct {
	q float64
	scope
}

func (p quantile) buckets() aggregate {
	return aggregate{"sum", "le", p.rate("http_request_duration_seconds_bucket")}
}

func (p quantile) String() string { return fmt.Sprintf("histogram_quantile(%v, %s)", p.q, p.buckets()) }

func (p quantile) eval(origin, t int64) vector {
	buckets := p.buckets()
	counts := buckets.groups(origin, t)
	if len(counts) == 0 {
		return vector{}
	}
	// Each bucket is stretched on its own after a restart, so they may be out of order.
	var total, lower, below float64
	for _, count := range counts {
		total = max(total, count)
	}
	if total == 0 {
		return vector{"{}": math.NaN()}
	}
	for _, slot := range buckets.of.slots[:len(buckets.of.slots)-1] {
		upper, _ := strconv.ParseFloat(slot.Label("le"), 64)
		count := max(below, counts[slot.Label("le")])
		if rank := p.q * total; count >= rank {
			return vector{"{}": lower + (upper-lower)*(rank-below)/(count-below)}
		}
		lower, below = upper, count
	}
	return vector{"{}": lower}
}
