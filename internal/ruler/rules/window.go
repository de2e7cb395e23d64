package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// maxResultBytes bounds the labels and annotations of one rule's result, and
	// maxChangeBytes what a window adds to the log. A rule beyond either fails.
	maxResultBytes = 8 << 20
	maxChangeBytes = 16 << 20
	// itemBytes is charged for each alert or series beside its labels.
	itemBytes     = 48
	maxErrorBytes = 512
	// limitStrikes is how often a healthy rule must hit a query limit in one window
	// before it is blamed: a node that is paused in mid-query seems to have worked all that time.
	limitStrikes = 3
)

// A Store is a tenant's data, as rules see it.
type Store interface {
	// Query returns a complete answer that reflects every earlier Write, or an
	// error. Errors of package query that blame the expression fail the rule;
	// any other makes the window wait, but see ErrLost.
	Query(ctx context.Context, expr *query.Prepared, at int64) (parser.Value, error)
	// QueryBatch returns such an answer or nil for each request. With an outlook, an
	// answer lists the selected series that the outlook does not show to be complete.
	QueryBatch(ctx context.Context, requests []query.Request, o *watermark.Outlook) ([]*query.Answer, error)
	// QueryRange returns a complete answer, and the selected series that the outlook does not show to be complete.
	QueryRange(ctx context.Context, q RangeQuery) (promql.Matrix, []query.LaggingSeries, error)
	// Write returns once the points are acknowledged, but for those of the new
	// series that the tenant has no room for.
	Write(ctx context.Context, batch []model.Series, priority func(model.Labels) Priority) (leftOut []model.Labels, _ error)
	// Reserve returns how many of the bytes a rule may add to its state, in the window that follows the group's.
	Reserve(group *rulestate.Group, r *Rule, bytes int) int
	// Guard returns what evaluate does. If the rule crashes, it returns an error that blames the expression and is ErrSetAside.
	Guard(ctx context.Context, r *Rule, evaluate func(context.Context) error) error
}

// ErrSetAside says that Tidemark leaves out a rule that has an answer, because it is too costly or has met a bug.
var ErrSetAside = errors.New("the rule is set aside")

// A fault is a rule's own failure, which waiting would not cure.
type fault struct{ error }

func faultf(format string, args ...any) error { return fault{fmt.Errorf(format, args...)} }

func isFault(err error) bool {
	return errors.As(err, new(fault)) ||
		errors.Is(err, query.ErrBadQuery) || errors.Is(err, query.ErrExecution) || errors.Is(err, query.ErrLimit)
}

func clip(err error) string { return clipTo(err.Error(), maxErrorBytes) }

func clipTo(text string, limit int) string {
	if len(text) > limit {
		text = text[:limit] + "..."
	}
	return strings.ToValidUTF8(text, "")
}

// A Window is the evaluation of a group's next window. It can be run again
// after an error, and goes on from the rule at which it had to stop.
type Window struct {
	group    *Group
	state    *rulestate.Group
	external External
	expiry   Expiry
	givenUp  []watermark.Wait
	outages  []watermark.Span
	excused  []string

	// batch is the one that Run was given, and filled says that it has filled that.
	batch  *Batch
	filled bool

	done    int
	strikes int
	out     output
	changes []rulestate.Change
	logged  int
	// gaps are those of the group's own rules, with what this window has added.
	gaps            map[*Rule]rulestate.Gap
	dependencyGaps  []ShortOutput
	gapHistories    bool
	failedRecorders bool
	gapName         func(metric string) string
	circles         *Circles
	unrecorded      []string
	succession      Succession
	successors      *Successors
	recordings      map[uint64]Recordings
	debts           map[debt]bool
	// retiring has the series of retired rules, by the last rule of the group that still records their metric.
	// That rule may take them over, so their stale markers wait for it.
	retiring map[*Rule][]model.Labels
	// recorded has the recording rules that have had a result in this window.
	recorded map[*Rule]bool
}

// NewWindow begins the window state.Next. The state must be of the group's revision.
func NewWindow(g *Group, state *rulestate.Group, graph *Graph, external External) *Window {
	w := &Window{group: g, state: state, external: external, out: output{at: state.Next, graph: graph}, gaps: map[*Rule]rulestate.Gap{}}
	w.recorded, w.recordings, w.debts = map[*Rule]bool{}, map[uint64]Recordings{}, map[debt]bool{}
	if gaps := state.Gaps(); len(gaps) > 0 {
		for _, r := range g.Rules {
			if gap, ok := gaps[r.Key]; ok {
				w.gaps[r] = gap
			}
		}
	}
	var retired output
	for _, r := range g.Lacking(state) {
		if (len(r.Outputs) > 0 || r.Error != "") && w.logged <= maxChangeBytes-maxResultBytes {
			retired.retire(state.ID, r, graph)
			w.keep(rulestate.Change{Rule: r.Key, Vanished: missing(r.Outputs, nil)})
		}
	}
	if len(retired.markers) > 0 {
		w.placeMarkers(retired.markers)
	}
	return w
}

// Lacking returns those of a state's rules that the group does not have. They are retired, or were kept to finish what they had recorded ahead.
func (g *Group) Lacking(state *rulestate.Group) []rulestate.Rule {
	if len(state.Rules) == len(g.Rules) && !slices.ContainsFunc(state.Rules, func(r rulestate.Rule) bool { return r.Retired }) {
		return nil
	}
	has := make(map[rulestate.RuleKey]bool, len(g.Rules))
	for _, r := range g.Rules {
		has[r.Key] = true
	}
	return slices.DeleteFunc(slices.Clone(state.Rules), func(r rulestate.Rule) bool { return has[r.Key] })
}

// placeMarkers marks series stale at once, unless a rule of the group records their metric.
func (w *Window) placeMarkers(series []model.Labels) {
	lastRecorder := map[string]*Rule{}
	for _, r := range w.group.Rules {
		if r.Recording {
			lastRecorder[r.Name] = r
		}
	}
	w.retiring = map[*Rule][]model.Labels{}
	for _, ls := range series {
		if r := lastRecorder[string(ls.Get(prommodel.MetricNameLabel))]; r != nil {
			w.retiring[r] = append(w.retiring[r], ls)
		} else {
			w.out.stale(ls)
		}
	}
}

// Follows reports whether the window was begun from the given state.
func (w *Window) Follows(state *rulestate.Group) bool { return w != nil && w.state == state }

// Run evaluates the rules in order and stores their output. An error means that
// the window must wait; a rule's own failure is part of the result instead.
//
// The batch is new, or is the one that the window before was given. Results for later windows may be left in it.
func (w *Window) Run(ctx context.Context, store Store, batch *Batch) (rulestate.Advance, error) {
	w.batch = batch
	w.filled = false
	for ; w.done < len(w.group.Rules); w.done++ {
		r := w.group.Rules[w.done]
		if w.includes(r) {
			if err := w.evaluate(ctx, store, r, w.state.Rule(r.Key)); err != nil {
				return rulestate.Advance{}, err
			}
		}
		for _, ls := range w.retiring[r] {
			w.out.stale(ls)
		}
		w.strikes = 0
	}
	if err := w.flush(ctx, store); err != nil {
		return rulestate.Advance{}, err
	}
	w.reportLeftOut()
	w.keepGaps()
	return rulestate.Advance{
		Group: w.state.ID, Revision: w.state.Revision, Changes: w.changes,
		Window: w.state.Next, Next: w.state.Next + w.group.Interval.Milliseconds(),
	}, nil
}

// includes reports whether a rule is evaluated in this window. An alerting rule judges no time before it
// was added. A recording rule starts at once, so that one that replaces another leaves no gap.
func (w *Window) includes(r *Rule) bool {
	return r.Recording || w.state.Rule(r.Key).Since <= w.state.Next
}

func (w *Window) evaluate(ctx context.Context, store Store, r *Rule, before rulestate.Rule) error {
	if w.out.bytes > maxResultBytes || slices.ContainsFunc(r.reads, w.out.names.visibleTo) {
		if err := w.flush(ctx, store); err != nil {
			return err
		}
	}
	out := output{at: w.state.Next}
	var change rulestate.Change
	err := store.Guard(ctx, r, func(ctx context.Context) (err error) {
		change, err = w.apply(ctx, store, r, before, &out)
		return err
	})
	if err == nil && w.logged+size(change) > maxChangeBytes {
		err = faultf("the group's alerts and series change by more than %d bytes in one window: split it", maxChangeBytes)
	}
	if errors.Is(err, ErrLost) {
		err = w.lostError(r)
	}
	if errors.Is(err, query.ErrLimit) && before.Error == "" {
		w.strikes++
		if w.strikes < limitStrikes {
			return err
		}
	}
	if errors.Is(err, ErrSetAside) && r.Recording {
		// Its input is there, so its readers must neither take the hole for an absence nor go on by its last points.
		w.noteGap(r, w.state.Next-1)
	}
	if r.Recording {
		w.recorded[r] = err == nil && !w.expiry.covers(r, out.at)
	}
	if err != nil {
		if !isFault(err) {
			return err
		}
		if r.Recording {
			w.noteFailure(r)
		}
		change = rulestate.Change{Rule: r.Key, Error: clip(err)}
		out = output{at: out.at}
		for _, a := range before.Alerts {
			out.alert(a)
		}
	}
	w.out.merge(r, out)
	// An earlier leader may have learnt of the cluster version before this one.
	keepsResults := r.Recording && (w.successors != nil || before.Results.From != 0)
	if results := before.Results.With(w.state.Last, w.state.Next, err != nil); keepsResults && results != before.Results {
		change.Results = results
	}
	if size(change) > 0 || change.Error != before.Error || change.Results.From != 0 {
		w.keep(change)
	}
	return nil
}

// reportLeftOut gives an error to each rule of which series were left out.
// Its other series are stored, since a gap in them could page.
func (w *Window) reportLeftOut() {
	if len(w.out.leftOut) == 0 {
		return
	}
	changeOf := w.indexChanges()
	for _, r := range w.group.Rules {
		n := w.out.leftOut[r]
		if n == 0 {
			continue
		}
		if i, changed := changeOf[r.Key]; changed {
			w.changes[i].Error = r.seriesError(w.changes[i].Error, n)
		} else {
			w.keep(rulestate.Change{Rule: r.Key, Error: r.seriesError(w.state.Rule(r.Key).Error, n)})
		}
	}
	w.out.leftOut = nil
}

func (w *Window) indexChanges() map[rulestate.RuleKey]int {
	changeOf := make(map[rulestate.RuleKey]int, len(w.changes))
	for i, c := range w.changes {
		changeOf[c.Rule] = i
	}
	return changeOf
}

func (w *Window) keep(c rulestate.Change) {
	w.changes = append(w.changes, c)
	w.logged += size(c)
}

// size is roughly what the alerts and series of a change take in the log.
func size(c rulestate.Change) (n int) {
	for _, a := range c.Put {
		n += itemBytes + len(a.Labels) + len(a.Annotations)
	}
	for _, list := range [][]model.Labels{c.Drop, c.Appeared, c.Vanished} {
		for _, ls := range list {
			n += itemBytes + len(ls)
		}
	}
	return n
}

func (w *Window) apply(ctx context.Context, store Store, r *Rule, before rulestate.Rule, out *output) (rulestate.Change, error) {
	if w.expiry.covers(r, out.at) {
		return r.passOver(before, out), nil
	}
	if err := w.checkFailedInputs(r); err != nil {
		return rulestate.Change{}, err
	}
	if err := w.prolongLeftGaps(ctx, store, r); err != nil {
		return rulestate.Change{}, err
	}
	// A recording rule goes on with what there is, since its series would otherwise end.
	suspended, shortInput := w.checkInputs(r)
	var completed *query.Prepared
	if suspended {
		if completed = w.withLeftOut(r); completed == nil {
			return rulestate.Change{}, shortInput
		}
		shortInput = faultf("max_series: series that this rule reads were not stored; it goes on with their values for as long as they are few")
	}
	old, oldGap := w.checkOldGaps(r)
	shortInput = cmp.Or(shortInput, oldGap)
	reserve := func(bytes int) int { return store.Reserve(w.state, r, bytes) }
	if r.Recording {
		vector, err := w.query(ctx, store, r)
		if err != nil {
			return rulestate.Change{}, err
		}
		if limit := w.group.Limit; limit > 0 && len(vector) > limit {
			return rulestate.Change{}, faultf("exceeded limit of %d with %d series", limit, len(vector))
		}
		change, err := r.record(vector, before, out)
		change.Error = r.stateError(fitOutputs(&change, reserve))
		if shortInput != nil {
			change.Error = clip(shortInput)
		}
		return change, err
	}
	if precedes, err := w.precedesInput(ctx, store, r); precedes || err != nil {
		for _, a := range before.Alerts {
			out.alert(a)
		}
		return rulestate.Change{Rule: r.Key}, err
	}
	breaches, err := w.breaches(ctx, store, r, before, old, completed)
	if err != nil {
		return rulestate.Change{}, err
	}
	if err := w.excuseDropped(ctx, store, r, breaches, before); err != nil {
		return rulestate.Change{}, err
	}
	w.noteGivenUp(r, breaches, before)
	leftOut := fitAlerts(breaches, before, reserve)
	change := r.transition(breaches, before, out)
	change.Error = r.stateError(leftOut)
	if shortInput != nil {
		change.Error = clip(shortInput)
	}
	return change, nil
}

// breaches evaluates an alerting rule, by the expression from withLeftOut if there is one.
func (w *Window) breaches(ctx context.Context, store Store, r *Rule, before rulestate.Rule, old oldGaps, completed *query.Prepared) (map[string]rulestate.Alert, error) {
	if completed != nil {
		vector, err := instant(ctx, store, completed, w.state.Next)
		if err != nil {
			return nil, err
		}
		return w.breachesIn(ctx, store, r, vector)
	}
	if old.flaws != nil {
		return w.breachesDespite(ctx, store, r, before, old)
	}
	vector, err := w.query(ctx, store, r)
	if err != nil {
		return nil, err
	}
	return w.breachesIn(ctx, store, r, vector)
}

func (w *Window) breachesIn(ctx context.Context, store Store, r *Rule, vector promql.Vector) (map[string]rulestate.Alert, error) {
	if limit := w.group.Limit; limit > 0 && len(vector) > limit {
		return nil, faultf("exceeded limit of %d with %d alerts", limit, len(vector))
	}
	return r.breaches(ctx, vector, &expander{store: store, external: w.external, at: w.state.Next})
}

// query returns a rule's result. The first rule that has none in the batch fills that for the rest of the group. It
// is filled only once, or a chain of rules that feed each other would be read once for each link.
func (w *Window) query(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	if !w.filled && w.batch.results[r] == nil {
		w.filled = true
		if err := w.batch.fill(ctx, store, w.group, w.missingSpans(), nil); err != nil {
			return nil, err
		}
	}
	if vector, ok := w.batch.takeWindow(r, w.group, w.state.Next); ok {
		return vector, nil
	}
	return w.queryAlone(ctx, store, r)
}

// missingSpans returns a span for each rule that is still to come and has no result. It reaches to the batch's last
// window, unless the rule means something else in a range query, or reads what the windows between will write.
func (w *Window) missingSpans() []span {
	var written metricNames
	if w.batch.last > w.state.Next {
		written = w.group.writtenMetrics()
	}
	spans := make([]span, 0, len(w.group.Rules)-w.done)
	for _, r := range w.group.Rules[w.done:] {
		if w.batch.results[r] != nil || !w.includes(r) {
			continue
		}
		s := span{rule: r, first: w.state.Next, last: w.batch.last}
		if r.analysis.opaque || slices.ContainsFunc(r.reads, written.visibleTo) {
			s.last = s.first
		}
		spans = append(spans, s)
	}
	return spans
}

func instant(ctx context.Context, store Store, expr *query.Prepared, at int64) (promql.Vector, error) {
	value, err := store.Query(ctx, expr, at)
	if err != nil {
		return nil, err
	}
	switch v := value.(type) {
	case promql.Vector:
		return v, nil
	case promql.Scalar:
		return promql.Vector{{T: v.T, F: v.V, Metric: labels.EmptyLabels()}}, nil
	default:
		return nil, faultf("rule result is not a vector or scalar")
	}
}

func tooLarge() error {
	return faultf("the rule's result has more than %d bytes of labels and annotations: aggregate it", maxResultBytes)
}

func (r *Rule) record(vector promql.Vector, before rulestate.Rule, out *output) (rulestate.Change, error) {
	outputs := make(map[string]struct{}, len(vector))
	builder := labels.NewBuilder(labels.EmptyLabels())
	total := 0
	for _, s := range vector {
		builder.Reset(s.Metric)
		builder.Set(prommodel.MetricNameLabel, r.Name)
		r.Labels.Range(func(l labels.Label) { builder.Set(l.Name, l.Value) })
		ls := model.FromPrometheus(builder.Labels())
		if _, twice := outputs[string(ls)]; twice {
			return rulestate.Change{}, faultf("vector contains metrics with the same labelset after applying rule labels")
		}
		total += itemBytes + len(ls)
		if total > maxResultBytes {
			return rulestate.Change{}, tooLarge()
		}
		outputs[string(ls)] = struct{}{}
		out.sample(ls, s)
	}
	c := rulestate.Change{Rule: r.Key, Appeared: missing(outputs, before.Outputs), Vanished: missing(before.Outputs, outputs)}
	for _, ls := range c.Vanished {
		out.stale(ls)
	}
	return c, nil
}

// missing returns, in order, the label sets that are keys of a and not of b.
func missing[V any](a, b map[string]V) (keys []model.Labels) {
	for key := range a {
		if _, ok := b[key]; !ok {
			keys = append(keys, model.Labels(key))
		}
	}
	slices.SortFunc(keys, slices.Compare)
	return keys
}
