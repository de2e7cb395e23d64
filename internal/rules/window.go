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
	// maxChangeBytes what a window adds to the log. See overlimit.go.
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
	// any other makes the window wait, but see owed.go.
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
		errors.Is(err, query.ErrBadQuery) || errors.Is(err, query.ErrExecution) || isOverLimit(err)
}

func clip(err error) string { return clipTo(err.Error(), maxErrorBytes) }

func clipTo(text string, limit int) string {
	if len(text) > limit {
		text = text[:limit] + "..."
	}
	return strings.ToValidUTF8(text, "")
}

// Inputs are what is known of a window's surroundings. They may change from one Run to the next.
type Inputs struct {
	// Succession says what has become of the rules, if the group has been edited or deleted since.
	Succession Succession
	Corrector  Corrector
	Seams      Seams
	Expiry     Expiry
	// GivenUp are the senders that are no longer awaited.
	GivenUp      []watermark.Wait
	Holes        Holes
	Confirmation Confirmation
	// Lags are the other lanes that have yet to write what the window may read.
	Lags       []Lag
	Beginnings *Beginnings
	Unstarted  *Unstarted
	// LooksAgain says that the log may note the windows in which an alerting rule fails (see look.go), and that a page takes over.
	LooksAgain bool
	OldPlace   OldPlace
}

// A Window is the evaluation of a lane's next window. It can be run again
// after an error, and goes on from the rule at which it had to stop.
type Window struct {
	Inputs

	group    *Group
	state    *rulestate.Group
	external External

	// batch is the one that Run was given, and filled says that it has filled that.
	batch  *Batch
	filled bool
	// readAfter is as in a result, for the last that query has returned.
	readAfter int

	done          int
	strikes       int
	out           output
	changes       []rulestate.Change
	logged        int
	policy        Policy
	arrears       arrears
	duplicates    duplicates
	withNewSeries []*Rule
	// retiring has the series of retired rules, by the last rule of the group that still records their metric.
	// That rule may take them over, so their stale markers wait for it.
	retiring map[*Rule][]model.Labels
}

// NewWindow begins the window state.Next, for the rules of that lane. The state must be of the group's revision.
func NewWindow(g *Group, state *rulestate.Group, graph *Graph, external External, policy Policy) *Window {
	w := &Window{
		group: g, state: state, external: external, policy: policy, out: output{at: state.Next, graph: graph},
		duplicates: newDuplicates(g),
	}
	var retired output
	for _, r := range g.Lacking(state) {
		if (len(r.Outputs) > 0 || r.Error != "") && w.logged <= maxChangeBytes-maxResultBytes {
			retired.retire(state.GroupID(), r, graph)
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
	hasAll := len(state.Members.Names) == 0 && len(state.Rules) == len(g.Rules)
	if hasAll && !slices.ContainsFunc(state.Rules, func(r rulestate.Rule) bool { return r.Retired }) {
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
			if w.retiring[r] == nil {
				w.arrears.outputs.addLabels(r.Name, []string{anyLabel}) // If it stays behind, so do these markers.
			}
			w.retiring[r] = append(w.retiring[r], ls)
		} else {
			w.out.stale(ls)
		}
	}
}

// Follows reports whether the window was begun from the given state and policy.
func (w *Window) Follows(state *rulestate.Group, policy Policy) bool {
	return w != nil && w.state == state && w.policy == policy
}

// Run evaluates the rules in order and stores their output. An error means that
// the window must wait; a rule's own failure is part of the result instead.
//
// The batch is new, or is the one that the window before was given. Results for later windows may be left in it.
func (w *Window) Run(ctx context.Context, store Store, batch *Batch) (Outcome, error) {
	w.batch, w.filled = batch, false
	for ; w.done < len(w.group.Rules); w.done++ {
		if err := w.runRule(ctx, store, w.group.Rules[w.done]); err != nil {
			return Outcome{}, err
		}
		w.strikes = 0
	}
	if err := w.flush(ctx, store); err != nil {
		return Outcome{}, err
	}
	w.reportLeftOut()
	outcome := w.outcome()
	outcome.WithNewSeries = w.withNewSeries
	return outcome, nil
}

// runRule evaluates a rule, unless it is another lane's or has to stay behind.
func (w *Window) runRule(ctx context.Context, store Store, r *Rule) error {
	if !w.includes(r) {
		w.noteIfLagging(r)
		return nil
	}
	if w.out.mustPrecede(r) {
		if err := w.flush(ctx, store); err != nil {
			return err
		}
	}
	if w.holds(r) {
		return nil
	}
	if err := w.evaluate(ctx, store, r, w.state.Rule(r.Key)); err != nil || w.arrears.outputs.has(r) {
		return err
	}
	for _, ls := range w.retiring[r] {
		w.out.stale(ls)
	}
	return nil
}

// flush stores the output so far, and deals with the rules of which series were left out.
func (w *Window) flush(ctx context.Context, store Store) error {
	w.batch.forget(w.out.names.visibleTo)
	if err := w.out.flush(ctx, store); err != nil || len(w.out.leftOut) == 0 {
		return err
	}
	if w.policy == Owe {
		w.oweLeftOut()
	}
	return nil
}

// includes reports whether a rule is evaluated in this window. An alerting rule judges no time before it
// was added. A recording rule starts at once, so that one that replaces another leaves no gap.
func (w *Window) includes(r *Rule) bool {
	return r.In(w.state.Members) && (r.Recording || w.state.Rule(r.Key).Since <= w.state.Next)
}

func (w *Window) evaluate(ctx context.Context, store Store, r *Rule, before rulestate.Rule) error {
	out := output{at: w.state.Next}
	var change rulestate.Change
	err := store.Guard(ctx, r, func(ctx context.Context) (err error) {
		change, err = w.apply(ctx, store, r, before, &out)
		return err
	})
	if errors.Is(err, query.ErrLimit) && before.Error == "" {
		w.strikes++
		if w.strikes < limitStrikes {
			return err
		}
	}
	if wait, ok := errors.AsType[*Unconfirmed](err); ok {
		w.arrears.await(r, wait)
		return nil
	}
	skipped := w.policy == Skip && Owe.owes(err, r.Recording)
	err = w.judge(r, markQueryLimit(err))
	if w.policy.owes(err, r.Recording) {
		w.arrears.owe(r, err)
		return nil
	}
	if err != nil && !isFault(err) {
		return err
	}
	if err != nil {
		out = output{at: out.at}
		change = r.fail(before, err, skipped, &out)
		change.Unjudged = w.LooksAgain && !r.Recording && (isOverLimit(err) || errors.Is(err, ErrSetAside))
	}
	change.Error = cmp.Or(change.Error, w.duplicates.drop(r, &out))
	if len(change.Appeared) > 0 {
		w.withNewSeries = append(w.withNewSeries, r)
	}
	w.out.merge(r, out)
	if size(change) > 0 || change.Error != before.Error || change.Unjudged {
		w.keep(change)
	}
	return nil
}

// fail returns the change of a rule that has no result. Its alerts stay as they were. So do its series, as in
// Prometheus, unless the window is being skipped.
func (r *Rule) fail(before rulestate.Rule, err error, skipped bool, out *output) rulestate.Change {
	change := rulestate.Change{Rule: r.Key, Error: clip(err)}
	for _, a := range before.Alerts {
		out.alert(a)
	}
	if skipped {
		change.Vanished = missing(before.Outputs, nil)
		for _, ls := range change.Vanished {
			out.stale(ls)
		}
	}
	return change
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
		isUnwritten := w.LooksAgain && !r.Recording
		if i, changed := changeOf[r.Key]; changed {
			w.changes[i].Error, w.changes[i].Unwritten = r.seriesError(w.changes[i].Error, n), isUnwritten
		} else {
			w.keep(rulestate.Change{Rule: r.Key, Error: r.seriesError(w.state.Rule(r.Key).Error, n), Unwritten: isUnwritten})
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
	if w.Expiry.isRestored(r, out.at) {
		return rulestate.Change{Rule: r.Key}, nil
	}
	if w.Expiry.covers(r, out.at) {
		return r.passOver(before, out), nil
	}
	if precedes, err := w.Beginnings.precedesInput(ctx, store, w.state, r); precedes || err != nil {
		for _, a := range before.Alerts {
			out.alert(a)
		}
		return rulestate.Change{Rule: r.Key}, err
	}
	reserve := func(bytes int) int { return store.Reserve(w.state, r, bytes) }
	if r.Recording {
		vector, err := w.confirmedRecords(ctx, store, r)
		if err != nil {
			return rulestate.Change{}, err
		}
		if limit := w.group.Limit; limit > 0 && len(vector) > limit {
			return rulestate.Change{}, faultf("exceeded limit of %d with %d series", limit, len(vector))
		}
		if err := w.endInherited(ctx, store, r, vector, out); err != nil {
			return rulestate.Change{}, err
		}
		change, err := r.record(vector, before, out)
		fitChange(&change, before, w.roomForChange())
		change.Error = r.stateError(fitOutputs(&change, reserve), false)
		return change, err
	}
	followed := withPending(before, w.Unstarted.pending(w.state, r))
	breaches, over, err := w.confirmedBreaches(ctx, store, r, followed)
	if err != nil {
		return rulestate.Change{}, err
	}
	if err := w.inheritStarts(ctx, store, r, before, breaches); err != nil {
		return rulestate.Change{}, err
	}
	if breaches, err = w.judgeHoles(ctx, store, r, breaches, followed); err != nil {
		return rulestate.Change{}, err
	}
	w.noteGivenUp(r, breaches, before)
	unstarted := fitAlerts(breaches, before, reserve)
	leftOut, withholds := len(unstarted), w.Unstarted.follow(w.state, r, before, unstarted)
	if leftOut > 0 {
		leftOut += over.count
	}
	change := r.changeOf(breaches, before, out.at)
	change.Error = cmp.Or(r.stateError(leftOut, withholds), over.text(), fitChange(&change, before, w.roomForChange()))
	out.alerts(before, change)
	return change, nil
}

func (w *Window) breachesOf(
	ctx context.Context, store Store, r *Rule, before rulestate.Rule, vector promql.Vector,
) (map[string]rulestate.Alert, overflow, error) {
	if limit := w.group.Limit; limit > 0 && len(vector) > limit {
		return nil, overflow{}, faultf("exceeded limit of %d with %d alerts", limit, len(vector))
	}
	return r.breachesThatFit(ctx, vector, before.Current(), &expander{store: store, external: w.external, at: w.state.Next})
}

// query returns a rule's result. The first rule that has none in the batch fills that for the rest of the group. It
// is filled only once, or a chain of rules that feed each other would be read once for each link.
func (w *Window) query(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	if !w.filled && w.batch.results[r] == nil {
		w.filled = true
		spans := w.missingSpans()
		w.askForGapsFirst(ctx, store, spans)
		if err := w.batch.fill(ctx, store, w.group, spans, nil); err != nil {
			return nil, err
		}
	}
	if found := w.batch.results[r]; found != nil {
		w.readAfter = found.readAfter
	}
	if vector, ok := w.batch.takeWindow(r, w.group, w.state.Next); ok {
		return vector, nil
	}
	w.readAfter = w.batch.gaps.count()
	return instant(ctx, store, r.Expr, w.state.Next)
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

func instant(ctx context.Context, store Querier, expr *query.Prepared, at int64) (promql.Vector, error) {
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

func (r *Rule) record(vector promql.Vector, before rulestate.Rule, out *output) (rulestate.Change, error) {
	outputs := make(map[string]struct{}, len(vector))
	builder := labels.NewBuilder(labels.EmptyLabels())
	total := 0
	for _, s := range vector {
		builder.Reset(s.Metric)
		builder.Set(prommodel.MetricNameLabel, r.Name)
		r.Labels.Range(func(l labels.Label) { builder.Set(l.Name, l.Value) })
		ls, err := storable(builder.Labels())
		if err != nil {
			return rulestate.Change{}, err
		}
		if _, twice := outputs[string(ls)]; twice {
			return rulestate.Change{}, faultf("vector contains metrics with the same labelset after applying rule labels")
		}
		total += itemBytes + len(ls)
		if total > maxResultBytes {
			return rulestate.Change{}, tooLarge()
		}
		outputs[string(ls)] = struct{}{}
		// A new series has no last change to show, and must not be absent.
		if _, isKnown := before.Outputs[string(ls)]; !isKnown || !r.Expr.IsPause(s) {
			out.sample(ls, s)
		}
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
