package rules

import (
	"context"
	"math"
	"slices"
	"sync"

	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// An output collects the points of one window. They are written together, unless
// a later rule of the group reads them.
type output struct {
	at      int64
	points  []model.Series
	markers []model.Labels
	names   metricNames
	// read are the metrics that the rules of the points read, with the empty name if one may read any.
	read metricNames
	// bytes is roughly the size of the points and markers.
	bytes int
	// writers has the rule of each point that was merged in, and graph tells whether others read its series.
	writers []*Rule
	graph   *Graph
	// leftOut counts the series of each rule that the flushes so far had no room for.
	leftOut map[*Rule]int
	// missed has the rules for which one of those is a series that some rule may read.
	missed map[*Rule]bool
}

// storable encodes the labels of a result. A query can make some that no partition takes, and the window would then try
// its write for ever.
func storable(result labels.Labels) (model.Labels, error) {
	ls := model.FromPrometheus(result)
	if !ls.Valid() {
		return nil, faultf("the result has a label without a name, or one label twice: %s", result)
	}
	return ls, nil
}

func (o *output) note(ls model.Labels) {
	o.bytes += itemBytes + len(ls)
	name := ls.Get(prommodel.MetricNameLabel)
	if _, ok := o.names[string(name)]; !ok {
		o.names.add(string(name))
	}
}

func (o *output) sample(ls model.Labels, s promql.Sample) {
	point := model.Series{Labels: ls}
	if s.H != nil {
		point.Histograms = []model.Histogram{{T: o.at, Data: model.AppendHistogram(nil, s.H)}}
	} else {
		point.Points = []model.Point{{T: o.at, V: s.F}}
	}
	o.points = append(o.points, point)
	o.note(ls)
}

func (o *output) stale(ls model.Labels) {
	o.markers = append(o.markers, ls)
	o.note(ls)
}

func (o *output) alert(a rulestate.Alert) {
	o.sample(stateSeries(a), promql.Sample{F: 1})
	o.sample(forStateSeries(a), promql.Sample{F: float64(a.ActiveAt / 1000)})
}

func (o *output) ended(a rulestate.Alert) {
	o.stale(stateSeries(a))
	o.stale(forStateSeries(a))
}

// alerts writes the series of a rule's alerts as a change leaves them, and ends the others.
func (o *output) alerts(before rulestate.Rule, c rulestate.Change) {
	changed := make(map[string]bool, len(c.Put)+len(c.Drop))
	for _, ls := range c.Drop {
		changed[string(ls)] = true
		o.ended(before.Alerts[string(ls)])
	}
	for _, a := range c.Put {
		changed[string(a.Labels)] = true
		if old, known := before.Alerts[string(a.Labels)]; known && old.Firing() != a.Firing() {
			o.stale(stateSeries(old))
		}
		o.alert(a)
	}
	for key, a := range before.Alerts {
		if !changed[key] {
			o.alert(a)
		}
	}
}

func (o *output) merge(r *Rule, other output) {
	o.points = append(o.points, other.points...)
	for _, p := range other.points {
		o.note(p.Labels)
		o.writers = append(o.writers, r)
	}
	for _, ls := range other.markers {
		o.stale(ls)
	}
	if len(other.points) == 0 {
		return
	}
	for _, s := range r.reads {
		o.read.add(s.name)
	}
}

// mustPrecede reports whether the output must be stored before a rule is evaluated. The rule may read it. Or it may
// overwrite what the output was made from, which it must not do if that finds no room and has to be made again.
func (o *output) mustPrecede(r *Rule) bool {
	if o.bytes > maxResultBytes || slices.ContainsFunc(r.reads, o.names.visibleTo) || o.read.has("") {
		return true
	}
	if r.Recording {
		return o.read.has(r.Name)
	}
	return o.read.has(alertsMetric) || o.read.has(forStateMetric)
}

type metricNames map[string]struct{}

func (n metricNames) visibleTo(s selector) bool {
	if s.name == "" {
		return len(n) > 0
	}
	return n.has(s.name)
}

func (n metricNames) has(name string) bool {
	_, ok := n[name]
	return ok
}

func (n *metricNames) add(name string) {
	if *n == nil {
		*n = metricNames{}
	}
	(*n)[name] = struct{}{}
}

// batch returns the points, and the markers of the series that no rule has a point for.
func (o *output) batch() []model.Series {
	batch := slices.Clone(o.points)
	if len(o.markers) == 0 {
		return batch
	}
	alive := make(map[string]bool, len(o.points))
	for _, p := range o.points {
		alive[string(p.Labels)] = true
	}
	for _, ls := range o.markers {
		if !alive[string(ls)] {
			batch = append(batch, model.Series{Labels: ls, Points: []model.Point{{T: o.at, V: math.Float64frombits(value.StaleNaN)}}})
		}
	}
	return batch
}

func (o *output) flush(ctx context.Context, store Store) error {
	if len(o.names) == 0 {
		return nil
	}
	// Only new series are asked about, and most windows have none.
	writerOf := sync.OnceValue(o.indexWriters)
	priorities := map[*Rule]Priority{nil: Expendable}
	leftOut, err := store.Write(ctx, o.batch(), func(ls model.Labels) Priority {
		r := writerOf()[string(ls)]
		if _, known := priorities[r]; !known {
			priorities[r] = r.priority(o.graph)
		}
		return priorities[r]
	})
	if err != nil {
		return err
	}
	for _, ls := range leftOut {
		if o.leftOut == nil {
			o.leftOut, o.missed = map[*Rule]int{}, map[*Rule]bool{}
		}
		r := writerOf()[string(ls)]
		o.leftOut[r]++
		if r != nil && !o.missed[r] && o.graph.mayRead(ls) {
			o.missed[r] = true
		}
	}
	*o = output{at: o.at, graph: o.graph, leftOut: o.leftOut, missed: o.missed}
	return nil
}

// indexWriters finds the rule of each series. A series that has only a marker has none.
func (o *output) indexWriters() map[string]*Rule {
	index := make(map[string]*Rule, len(o.writers))
	for i, r := range o.writers {
		index[string(o.points[i].Labels)] = r
	}
	return index
}

// EndAlerts marks stale, just after the group's last window, the ALERTS series
// of its rules other than those to keep.
func EndAlerts(ctx context.Context, store Store, state *rulestate.Group, keep []rulestate.RuleKey) error {
	out := output{at: state.Last + 1}
	for _, r := range state.Rules {
		if len(r.Alerts) > 0 && !slices.Contains(keep, r.Key) {
			for _, a := range r.Alerts {
				out.ended(a)
			}
		}
	}
	return out.flush(ctx, store)
}

// EndOutputs marks stale what a deleted group recorded.
func EndOutputs(ctx context.Context, store Store, state *rulestate.Group, graph *Graph, at int64) error {
	out := output{at: max(at, state.Last+1)}
	for _, r := range state.Rules {
		out.retire(state.GroupID(), r, graph)
	}
	return out.flush(ctx, store)
}

// retire marks stale the outputs of a rule that is gone. It spares a metric that
// another group records too: when a rule moves between groups, a marker would
// leave a gap until the new group's first window.
func (o *output) retire(group uint64, r rulestate.Rule, graph *Graph) {
	for key := range r.Outputs {
		ls := model.Labels(key)
		recorders := graph.records[string(ls.Get(prommodel.MetricNameLabel))]
		if !slices.ContainsFunc(recorders, func(id uint64) bool { return id != group }) {
			o.stale(ls)
		}
	}
}
