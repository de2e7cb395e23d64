package rules

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
)

const (
	alertsMetric   = "ALERTS"
	forStateMetric = "ALERTS_FOR_STATE"
)

// A selector is the part of a vector selector that tells which rules' output it can see.
type selector struct {
	// name is the metric, if the selector names one outright.
	name string
	// matchers are those on the metric's name, unless name is set, and on the alert's. If it is not set, so are all those of equality.
	matchers []*labels.Matcher
	// position is where it starts in the expression.
	position int
	// hasDefault is as the function of that name.
	hasDefault bool
	readTimes
}

func (s selector) admits(label, value string) bool {
	if label == model.MetricNameLabel && s.name != "" {
		return s.name == value
	}
	return !slices.ContainsFunc(s.matchers, func(m *labels.Matcher) bool { return m.Name == label && !m.Matches(value) })
}

func (s selector) seesAlerts() bool {
	return s.admits(model.MetricNameLabel, alertsMetric) || s.admits(model.MetricNameLabel, forStateMetric)
}

// A readSet is the selectors of some rules. The zero value is empty.
type readSet struct {
	// byName are the metrics that they name, and broad the selectors that name none or can see ALERTS.
	byName map[string]bool
	broad  []selector
}

func (set *readSet) add(reads []selector) {
	if set.byName == nil {
		set.byName = map[string]bool{}
	}
	for _, s := range reads {
		if s.name == "" || s.seesAlerts() {
			set.broad = append(set.broad, s)
		} else {
			set.byName[s.name] = true
		}
	}
}

// sees reports whether one of the selectors may read the series that r writes.
func (set *readSet) sees(r *Rule) bool {
	if r.Recording && set.byName[r.Name] {
		return true
	}
	return slices.ContainsFunc(set.broad, func(s selector) bool { return s.sees(r.Name, r.Recording) })
}

// A Dependency is a group whose output another may read.
type Dependency struct {
	ID uint64
	// Named is set if the reader asks for one of its recording rules by name.
	Named bool
}

// cachedPerGroup bounds the dependencies that a Graph remembers. If every group reads every other, their number is quadratic.
const cachedPerGroup = 128

// A Graph tells which of a tenant's groups feed which. It is safe for concurrent use.
type Graph struct {
	flows           map[uint64]Flow
	records, alerts map[string][]uint64
	// reads are those of all the groups.
	reads readSet
	// recordedLabels are those that the series of each recorded metric may have.
	recordedLabels map[metricLabel]bool
	// ceases has, for each metric that a superseded revision records, the latest end of such a rule.
	ceases map[string]int64
	// shares are those of the groups that record or read a metric of several groups. See TellApart.
	shares       map[uint64]*Shares
	byFixedLabel map[metricLabel]map[string][]uint64

	mu           sync.Mutex
	dependencies map[uint64][]Dependency
	// cached counts the entries of dependencies.
	cached int

	circlesMu sync.Mutex
	cycles    cycles
}

type metricLabel struct{ metric, label string }

// NewGraph indexes the groups, which are keyed by ID.
func NewGraph(flows map[uint64]Flow) *Graph {
	g := &Graph{flows: flows, records: map[string][]uint64{}, alerts: map[string][]uint64{}, dependencies: map[uint64][]Dependency{}}
	g.recordedLabels = map[metricLabel]bool{}
	g.ceases = map[string]int64{}
	for id, f := range flows {
		g.reads.add(f.reads)
		for i, name := range f.records {
			g.records[name] = append(g.records[name], id)
			if until, ends := f.until[f.keys[i]]; ends {
				g.ceases[name] = max(g.ceases[name], until)
			}
			for _, label := range f.labels[i] {
				g.recordedLabels[metricLabel{name, label}] = true
			}
		}
		for _, name := range f.alerts {
			g.alerts[name] = append(g.alerts[name], id)
		}
	}
	return g
}

// isRead reports whether any rule of the tenant may read the series that r writes.
func (g *Graph) isRead(r *Rule) bool { return g.reads.sees(r) }

// mayRead reports whether any rule of the tenant may read one series.
func (g *Graph) mayRead(ls series.Labels) bool {
	name := string(ls.Get(model.MetricNameLabel))
	return g.reads.byName[name] || slices.ContainsFunc(g.reads.broad, func(s selector) bool {
		excludes := func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual && string(ls.Get(m.Name)) != m.Value }
		return (s.name == "" || s.name == name) && !slices.ContainsFunc(s.matchers, excludes)
	})
}

// Dependencies returns the other groups whose output a group may read, in order of ID.
func (g *Graph) Dependencies(id uint64) []Dependency {
	g.mu.Lock()
	defer g.mu.Unlock()
	dependencies, ok := g.dependencies[id]
	if !ok {
		dependencies = g.findDependencies(id)
		if g.cached+len(dependencies) <= cachedPerGroup*len(g.flows) {
			g.dependencies[id] = dependencies
			g.cached += len(dependencies)
		}
	}
	return dependencies
}

func (g *Graph) findDependencies(reader uint64) (dependencies []Dependency) {
	named := map[uint64]bool{}
	var allowance regex.Allowance
	scan := func(writers map[string][]uint64, s selector, label string) {
		matchers := regex.AppendMatchers(nil, s.matchers)
		for name, ids := range writers {
			if mayAdmit(&allowance, matchers, label, name) {
				for _, id := range ids {
					if _, known := named[id]; !known {
						named[id] = false
					}
				}
			}
		}
	}
	for _, s := range g.flows[reader].reads {
		if s.name == "" {
			scan(g.records, s, model.MetricNameLabel)
		}
		for _, id := range g.suppliers(reader, s.name) {
			named[id] = true
		}
		if s.seesAlerts() {
			scan(g.alerts, s, model.AlertNameLabel)
		}
	}
	delete(named, reader)
	for _, id := range slices.Sorted(maps.Keys(named)) {
		dependencies = append(dependencies, Dependency{ID: id, Named: named[id]})
	}
	return dependencies
}

// mayAdmit takes a matcher that is too slow to try to match. The reader then waits for a group that it may not need.
func mayAdmit(allowance *regex.Allowance, matchers []regex.Matcher, label, value string) bool {
	for i := range matchers {
		if matchers[i].Name != label {
			continue
		}
		if accepted, known := allowance.Accepts(&matchers[i], value); known && !accepted {
			return false
		}
	}
	return true
}

// InSameCycle reports whether the output of each of two groups reaches the other, directly or not.
func (g *Graph) InSameCycle(a, b uint64) bool {
	g.circlesMu.Lock()
	defer g.circlesMu.Unlock()
	return g.cycles.of(g, a) == g.cycles.of(g, b)
}

// cycles finds the strongly connected components of a Graph by Tarjan's algorithm, as far as they are asked for.
type cycles struct {
	visits map[uint64]*visit
	stack  []*visit
}

type visit struct {
	// low is the earliest visit that this one is known to reach. Once it is done, low names its cycle.
	low  int
	done bool
}

func (c *cycles) of(g *Graph, id uint64) int {
	if v := c.visits[id]; v != nil {
		return v.low
	}
	if c.visits == nil {
		c.visits = map[uint64]*visit{}
	}
	order := len(c.visits)
	depth := len(c.stack)
	v := &visit{low: order}
	c.visits[id] = v
	c.stack = append(c.stack, v)
	dependencies := g.Dependencies(id)
	for i := 0; i < len(dependencies); i++ {
		dependency := dependencies[i].ID
		if c.visits[dependency] == nil {
			c.of(g, dependency)
			// The list is not held during the descent, since a list for each level would be quadratic too.
			dependencies = g.Dependencies(id)
		}
		if w := c.visits[dependency]; !w.done {
			v.low = min(v.low, w.low)
		}
	}
	if v.low == order {
		for _, w := range c.stack[depth:] {
			*w = visit{low: order, done: true}
		}
		c.stack = c.stack[:depth]
	}
	return v.low
}

// Waits reports whether a reader's window, which reads data up to horizon, must
// wait for the next window of one of its dependencies.
//
// Groups that feed each other take turns by window and then by ID. That is a
// total order, and a cycle of waits could only be among such groups, so there is none.
func (g *Graph) Waits(reader uint64, window, horizon int64, dependency uint64, next int64) bool {
	switch {
	case next > horizon:
		return false
	case next < window, next == window && dependency < reader:
		return true
	default:
		return !g.InSameCycle(reader, dependency)
	}
}

// lookback is how long a query sees a series' last point.
const lookback = 5 * time.Minute

// sees reports whether a selector may read the series that a rule of the given name writes.
func (s selector) sees(name string, recording bool) bool {
	if recording {
		return s.admits(model.MetricNameLabel, name)
	}
	return s.seesAlerts() && s.admits(model.AlertNameLabel, name)
}

// readsRules reports whether one of the selectors may see what a rule writes.
func (g *Graph) readsRules(reads []selector) bool {
	return slices.ContainsFunc(reads, func(s selector) bool { return s.seesAlerts() || g.seesRecorded(s) })
}
