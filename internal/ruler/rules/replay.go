package rules

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// maxEarlyWindows bounds the steps of one range query.
	maxEarlyWindows = 10_000
	// maxEarlyItems is the number of transitions or points after which a replay takes no further window.
	maxEarlyItems = 100_000
	// settleAfter is the age, in milliseconds, at which windows are no longer replayed each time. Most troubles are over by then.
	settleAfter = 3 * 60_000
)

var errUnfinished = errors.New("there is more to page or record early than there is room for at once")

// A base is the state from which a replay starts.
//
// At first that is the group's committed state. But one sender can hold a tenant for hours, and replaying them all for
// each new window would cost ever more. So a replay leaves behind its state as of settleAfter ago, for the next to start
// from. That state is right for every output whose series did not lag. The others stay undecided until a replay starts afresh.
type base struct {
	// next is the first window that the state does not include.
	next    int64
	alerts  map[string]rulestate.Alert
	outputs map[string]struct{}
	// lagging, by labels, and refused are the series that were incomplete in earlier windows.
	lagging map[string]int64
	refused []watermark.Refusal
	// replayedAt is the outlook's limit when a replay last started from the committed state.
	replayedAt int64
}

// A replay is one rule's part of an EarlyPass.
type replay struct {
	*EarlyPass
	store    EarlyStore
	rule     *Rule
	progress *ruleProgress
	outlook  *watermark.Outlook
	// first is the first window to evaluate.
	first int64
	marks outputWatermarks
	// lingering has the window of each alert's first end that is not certain.
	lingering map[string]int64
}

// upTo evaluates the windows up to and including the last, from the latest base that there is.
func (e *replay) upTo(ctx context.Context, last int64) error {
	b := e.progress.base
	// A base cannot serve a rule that reads recorded series, since nothing shows when one of those has gained a past.
	if b == nil || b.next <= e.State.Next || e.outlook.Recorded != 0 {
		return e.from(ctx, e.committedBase(), last)
	}
	if e.refreshDue(b) {
		// A replay from the start may be over a query limit by now. Then only the outputs of lagging series have to wait.
		b.replayedAt = e.outlook.Limit
		if err := e.from(ctx, e.committedBase(), last); !isFault(err) {
			return err
		}
	}
	return e.from(ctx, b, last)
}

func (e *replay) committedBase() *base {
	committed := e.State.Rule(e.rule.Key)
	return &base{next: e.State.Next, alerts: committed.Alerts, outputs: committed.Outputs, replayedAt: e.outlook.Limit}
}

// refreshDue reports whether the lagging series of a base are due another look. The longer the replay, the rarer, so its share of the cost stays the same.
func (e *replay) refreshDue(b *base) bool {
	pause := max(settleAfter/3, (b.next-e.State.Next)/20)
	return len(b.lagging)+len(b.refused) > 0 && e.outlook.Limit-b.replayedAt >= pause && e.Outlook.Unseen >= b.next
}

// from evaluates the windows from a base on, and leaves a later base if all went well.
func (e *replay) from(ctx context.Context, b *base, last int64) error {
	interval := e.Group.Interval.Milliseconds()
	e.first = b.next
	last = min(last, e.first+maxEarlyWindows*interval)
	if last < e.first {
		return nil
	}
	// The base knows which series are incomplete before its next window, so they need not be read that far back.
	sinceBase := *e.outlook
	if b.next > e.State.Next {
		sinceBase.Tenant = max(sinceBase.Tenant, b.next-interval+e.Wait+1)
		sinceBase.Unseen = max(sinceBase.Unseen, sinceBase.Tenant)
	}
	matrix, lagging, err := e.store.QueryRange(ctx, e.rule.Expr, e.first, last, interval, &sinceBase)
	if err != nil {
		return err
	}
	settled := e.outlook.Limit - settleAfter
	e.progress.waiting = slices.ContainsFunc(lagging, func(d query.LaggingSeries) bool {
		return d.Awaited && settled < d.Watermark && d.Watermark <= last+e.Wait
	})

	outlook := e.outlook.WithRefused(b.refused)
	for labels, mark := range b.lagging {
		lagging = append(lagging, query.LaggingSeries{Labels: model.Labels(labels), Watermark: mark})
	}
	e.marks = e.rule.analysis.watermarks(&outlook, lagging)
	next := e.baseAt(min(e.lastBehind(min(e.Outlook.Unseen, settled)), last)+interval, b, lagging)

	windows := byWindow(matrix, e.first, last, interval)
	if e.rule.Recording {
		err = e.record(ctx, windows, b, next)
	} else {
		err = e.alert(ctx, windows, b, next)
	}
	if err == nil {
		e.progress.status = earlyStatusOf(last, e.Wait, lagging)
	}
	if err == nil && len(next.lagging) <= maxEarlyItems {
		e.progress.base = next
	}
	return err
}

// baseAt returns the base that precedes a window, but for its alerts and outputs.
func (e *replay) baseAt(window int64, from *base, lagging []query.LaggingSeries) *base {
	b := &base{next: max(window, from.next), lagging: map[string]int64{}, replayedAt: from.replayedAt}
	needed := b.next - e.Group.Interval.Milliseconds() + e.Wait
	for _, d := range lagging {
		if mark, known := b.lagging[string(d.Labels)]; d.Watermark <= needed && (!known || d.Watermark < mark) {
			b.lagging[string(d.Labels)] = d.Watermark
		}
	}
	b.refused = slices.DeleteFunc(slices.Clone(e.marks.outlook.Refused), func(r watermark.Refusal) bool { return r.Watermark > needed })
	return b
}

func (e *replay) window(i int) int64 { return e.first + int64(i)*e.Group.Interval.Milliseconds() }

// byWindow turns the answer to a range query into one for each step.
func byWindow(matrix promql.Matrix, first, last, interval int64) []promql.Vector {
	windows := make([]promql.Vector, (last-first)/interval+1)
	for _, s := range matrix {
		for _, p := range s.Floats {
			i := (p.T - first) / interval
			windows[i] = append(windows[i], promql.Sample{Metric: s.Metric, T: p.T, F: p.F})
		}
		for _, p := range s.Histograms {
			i := (p.T - first) / interval
			windows[i] = append(windows[i], promql.Sample{Metric: s.Metric, T: p.T, H: p.H})
		}
	}
	return windows
}

// decided reports whether an output is what it would be with all the data, in this window and in all before it.
func (e *replay) decided(output model.Labels, window int64) bool {
	return window+e.Wait < e.marks.of(output)
}

// certain is decided for a transition. Call it in the order of the windows.
//
// An alert that is kept firing may have outlived its series, which then count as unseen. If its end must wait for
// those, so must all that follows it.
func (e *replay) certain(t rulestate.Transition) bool {
	if !t.Firing() && e.rule.KeepFiringFor > 0 && (t.Window+e.Wait >= e.outlook.Unseen || e.outlook.Recorded != 0) && e.lingering[string(t.Labels)] == 0 {
		e.lingering[string(t.Labels)] = t.Window
	}
	return e.lingering[string(t.Labels)] == 0 && e.decided(t.Labels, t.Window)
}

func (e *replay) overLimit(vector promql.Vector) bool {
	return e.Group.Limit > 0 && len(vector) > e.Group.Limit
}

// alert takes a copy of the rule's alerts through the windows, and commits the new transitions of those that are decided.
func (e *replay) alert(ctx context.Context, windows []promql.Vector, from, next *base) error {
	committed := e.State.Rule(e.rule.Key)
	e.lingering = map[string]int64{}
	alerts := map[string]rulestate.Alert{}
	maps.Copy(alerts, from.alerts)
	op := rulestate.Early{Group: e.State.ID, Revision: e.State.Revision, Expect: e.State.Next, Rule: e.rule.Key}
	for i, vector := range windows {
		if e.window(i) == next.next {
			next.alerts = maps.Clone(alerts)
		}
		if e.window(i) < committed.Since || e.overLimit(vector) {
			continue
		}
		found, err := e.advance(ctx, alerts, vector, e.window(i))
		if err != nil {
			return err
		}
		found = slices.DeleteFunc(found, func(t rulestate.Transition) bool { return !committed.IsNews(t) || !e.certain(t) })
		if err := e.annotate(ctx, found, vector, e.window(i)); err != nil {
			return err
		}
		op.Transitions = append(op.Transitions, found...)
		if len(op.Transitions) > maxEarlyItems {
			break
		}
	}
	if next.next == e.window(len(windows)) {
		next.alerts = alerts
	}
	for _, window := range e.lingering {
		if window < next.next {
			*next = *from
		}
	}
	found := len(op.Transitions)
	op.Transitions = e.fit(op.Transitions, committed)
	if len(op.Transitions) > 0 {
		if err := e.store.Commit(ctx, op); err != nil {
			return err
		}
	}
	if found > maxEarlyItems || len(op.Transitions) < found {
		return errUnfinished
	}
	return nil
}

// fit returns the first transitions, as many as one entry and the rule's share of its tenant's memory have room for.
func (e *replay) fit(found []rulestate.Transition, committed rulestate.Rule) []rulestate.Transition {
	if len(found) == 0 {
		return nil
	}
	// A reservation replaces the rule's last one for the same window, so it includes what that was used for.
	var held, wanted int
	for _, t := range committed.Early {
		held += t.Bytes()
	}
	for _, t := range found {
		wanted += t.Bytes()
	}
	room := e.store.Reserve(e.State, e.rule, held+min(wanted, maxResultBytes)) - held
	for i, t := range found {
		room -= t.Bytes()
		if room < 0 {
			return found[:i]
		}
	}
	return found
}

// advance moves the alerts on by one window, and returns those that start or stop firing, without annotations.
func (e *replay) advance(ctx context.Context, alerts map[string]rulestate.Alert, vector promql.Vector, window int64) ([]rulestate.Transition, error) {
	unannotated := *e.rule
	unannotated.annotations = nil
	breaches, err := unannotated.breaches(ctx, vector, &expander{store: e.store, external: e.External, at: window})
	if err != nil {
		return nil, err
	}
	change := e.rule.transition(breaches, rulestate.Rule{Alerts: alerts}, &output{at: window})
	var found []rulestate.Transition
	for _, ls := range change.Drop {
		if alerts[string(ls)].Firing() {
			found = append(found, rulestate.Transition{Alert: rulestate.Alert{Labels: ls}, Window: window})
		}
		delete(alerts, string(ls))
	}
	for _, a := range change.Put {
		if a.Firing() && !alerts[string(a.Labels)].Firing() {
			found = append(found, rulestate.Transition{Alert: a, Window: window})
		}
		alerts[string(a.Labels)] = a
	}
	return found, nil
}

// annotate is apart from advance because templates can be slow, and most windows have been replayed before.
func (e *replay) annotate(ctx context.Context, found []rulestate.Transition, vector promql.Vector, window int64) error {
	if len(e.rule.annotations) == 0 || !slices.ContainsFunc(found, rulestate.Transition.Firing) {
		return nil
	}
	breaches, err := e.rule.breaches(ctx, vector, &expander{store: e.store, external: e.External, at: window})
	if err != nil {
		return err
	}
	for i := range found {
		found[i].Annotations = breaches[string(found[i].Labels)].Annotations
	}
	return nil
}

// record writes the decided points and stale markers that it has not written before.
// The group's own windows write them again, which changes nothing.
func (e *replay) record(ctx context.Context, windows []promql.Vector, from, next *base) error {
	outputs := map[string]struct{}{}
	maps.Copy(outputs, from.outputs)
	recorded := map[string]int64{}
	var batch []model.Series
	var unfinished error
	for i, vector := range windows {
		out := output{at: e.window(i)}
		if out.at == next.next {
			next.outputs = maps.Clone(outputs)
		}
		change, err := e.rule.record(vector, rulestate.Rule{Outputs: outputs}, &out)
		if err != nil || e.overLimit(vector) {
			continue // The group's own window will record nothing either.
		}
		for _, ls := range change.Appeared {
			outputs[string(ls)] = struct{}{}
		}
		for _, ls := range change.Vanished {
			delete(outputs, string(ls))
		}
		for _, point := range out.batch() {
			if e.decided(point.Labels, out.at) {
				recorded[string(point.Labels)] = out.at
				if out.at > e.progress.recorded[string(point.Labels)] {
					batch = append(batch, point)
				}
			}
		}
		if len(batch) > maxEarlyItems {
			unfinished = errUnfinished
			break
		}
	}
	if next.next == e.window(len(windows)) {
		next.outputs = outputs
	}
	if len(batch) > 0 {
		priority := e.rule.priority(e.Graph)
		if _, err := e.store.Write(ctx, batch, func(model.Labels) Priority { return priority }); err != nil {
			return err
		}
	}
	e.progress.recorded = recorded
	return unfinished
}
