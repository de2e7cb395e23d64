package rules

import (
	"cmp"
	"context"
	"maps"
	"net/url"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// maxEarlyWindows bounds how far a rule is evaluated ahead of its group. At the default interval that is over three days.
	maxEarlyWindows = 10_000
	// maxEarlyItems is the number of transitions or points after which a rule's run takes no further window.
	maxEarlyItems = 100_000
)

// An EarlyStore is a tenant's data and a group's log, as an early evaluation sees them.
type EarlyStore interface {
	Store
	// QueryRange returns a complete answer, and the selected series that the outlook does not show to be complete.
	QueryRange(ctx context.Context, expr *query.Prepared, first, last, step int64, o *watermark.Outlook) (promql.Matrix, []query.Doubt, error)
	// Commit returns once the operation has been through the log.
	Commit(ctx context.Context, op rulestate.Op) error
}

// An EarlyPass evaluates a group's rules beyond its tenant's watermark, for the outputs whose own series are complete.
//
// Each run starts again from the group's committed state, and replays the windows since with one range query
// for each rule. So it needs no memory of what it could not decide before, and a new leader simply runs it.
type EarlyPass struct {
	Group *Group
	State *rulestate.Group
	Graph *Graph
	// External is what templates know as $externalURL.
	External *url.URL
	Outlook  watermark.Outlook
	// Wait is how far a watermark must be beyond a window.
	Wait int64
	// Retry says that the rules which found awaited series are due another look.
	Retry bool
}

// EarlyProgress is what the early passes of one revision of a group have done. It only saves work.
type EarlyProgress struct {
	rules map[rulestate.RuleKey]*ruleProgress
}

type ruleProgress struct {
	// last and lastUnseen are the latest windows that were behind the rule's reach, and behind Outlook.Unseen.
	last, lastUnseen int64
	// waiting says that some series were awaited, or that the evaluation could not be finished.
	waiting bool
	// faulted is the last window of an evaluation that failed by the rule's own fault. A longer
	// one would only fail again, at greater cost, so the rule rests until its group has got that far.
	faulted int64
	// recorded is the latest window that has been written for each output of a recording rule.
	recorded map[string]int64
}

// Waiting reports whether another pass could decide more, even if the outlook stays the same.
func (p *EarlyProgress) Waiting() bool {
	for _, r := range p.rules {
		if r.waiting {
			return true
		}
	}
	return false
}

// NextDue returns the time that a watermark must pass for one more window to be behind it.
func (e *EarlyPass) NextDue(mark int64) int64 {
	return e.lastBehind(mark) + e.Group.Interval.Milliseconds() + e.Wait
}

// lastBehind returns the latest window that a watermark has passed. It is before the group's next if there is none.
func (e *EarlyPass) lastBehind(mark int64) int64 {
	interval := e.Group.Interval.Milliseconds()
	windows := max(mark-e.Wait-e.State.Next+interval-1, 0) / interval
	return e.State.Next + (windows-1)*interval
}

// Run evaluates the rules for which something has changed since the last run. A rule that fails is
// left to the group's own windows, which will report the error. Run returns the last of those errors.
func (e *EarlyPass) Run(ctx context.Context, store EarlyStore, progress *EarlyProgress) (failure error) {
	// The first windows of a new group may be passed over, if what it reads was not being recorded yet.
	if e.Group.Pinned >= e.Outlook.Tenant || (e.State.First == 0 && len(e.Graph.Feeders(e.State.ID)) > 0) {
		return nil
	}
	if progress.rules == nil {
		progress.rules = map[rulestate.RuleKey]*ruleProgress{}
	}
	readFirst := map[string]bool{}
	for _, r := range e.Group.Rules {
		for _, s := range r.reads {
			readFirst[s.name] = true
		}
		outlook, ok := e.outlookFor(r)
		if !ok || (r.Recording && !e.recordsEarly(r, readFirst)) {
			delete(progress.rules, r.Key)
			continue
		}
		p := progress.rules[r.Key]
		if p == nil {
			p = &ruleProgress{}
			progress.rules[r.Key] = p
		}
		if p.faulted >= e.State.Next {
			continue
		}
		err := e.runRule(ctx, store, r, &outlook, p)
		if isFault(err) {
			*p = ruleProgress{faulted: p.last}
		} else if err != nil {
			p.waiting = true
		}
		failure = cmp.Or(err, failure)
	}
	return failure
}

// outlookFor returns the outlook by which to judge the series of a rule, unless the rule cannot be evaluated early.
func (e *EarlyPass) outlookFor(r *Rule) (watermark.Outlook, bool) {
	if r.analysis.opaque || slices.ContainsFunc(r.reads, selector.seesAlerts) {
		return watermark.Outlook{}, false
	}
	if slices.ContainsFunc(r.reads, e.Graph.seesRecorded) {
		// Recorded series are whole up to the group's last window, or it would not have been evaluated.
		return e.Outlook.Distrust(e.State.Last), e.State.Last != 0
	}
	return e.Outlook, true
}

// recordsEarly reports whether a rule should write ahead of its group. That is of use only if another rule reads
// it. It would be wrong if that rule comes first in a window, and so must see the previous value. readFirst has
// the metrics that the group's rules up to this one read, and the empty name if one may read any.
func (e *EarlyPass) recordsEarly(r *Rule, readFirst map[string]bool) bool {
	if !e.Graph.isRead(r) || readFirst[r.Name] || readFirst[""] {
		return false
	}
	return !slices.ContainsFunc(e.Graph.Feeders(e.State.ID), func(f Dependency) bool { return e.Graph.inOneCircle(e.State.ID, f.ID) })
}

func (e *EarlyPass) runRule(ctx context.Context, store EarlyStore, r *Rule, o *watermark.Outlook, p *ruleProgress) error {
	first := e.State.Next
	interval := e.Group.Interval.Milliseconds()
	last := min(e.lastBehind(r.analysis.reach(o)), first+maxEarlyWindows*interval)
	lastUnseen := min(e.lastBehind(o.Unseen), last)
	if last < first {
		*p = ruleProgress{}
		return nil
	}
	if last <= p.last && lastUnseen <= max(p.lastUnseen, first-1) && !(p.waiting && e.Retry) {
		return nil
	}
	p.last = last
	p.lastUnseen = lastUnseen

	// Series that are complete up to the last window are of no interest.
	needed := *o
	needed.Limit = min(o.Limit, last+e.Wait+1)
	needed.Unseen = min(o.Unseen, needed.Limit)
	matrix, doubts, err := store.QueryRange(ctx, r.Expr, first, last, interval, &needed)
	if err != nil {
		return err
	}
	p.waiting = slices.ContainsFunc(doubts, func(d query.Doubt) bool { return d.Awaited })
	run := earlyRun{EarlyPass: e, store: store, rule: r, marks: r.analysis.watermarks(&needed, doubts)}
	windows := byWindow(matrix, first, last, interval)
	if r.Recording {
		return run.record(ctx, windows, p)
	}
	return run.alert(ctx, windows)
}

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

// An earlyRun is one rule's part of an EarlyPass.
type earlyRun struct {
	*EarlyPass
	store EarlyStore
	rule  *Rule
	marks outputWatermarks
}

func (e earlyRun) window(i int) int64 { return e.State.Next + int64(i)*e.Group.Interval.Milliseconds() }

// decided reports whether an output is what it would be with all the data, in this window and in all before it.
func (e earlyRun) decided(output model.Labels, window int64) bool {
	return window+e.Wait < e.marks.of(output)
}

// certain is decided for a transition. An alert that is kept firing may have outlived its series, which then count as unseen.
func (e earlyRun) certain(t rulestate.Transition) bool {
	if !t.Firing() && e.rule.KeepFiringFor > 0 && t.Window+e.Wait >= e.marks.outlook.Unseen {
		return false
	}
	return e.decided(t.Labels, t.Window)
}

func (e earlyRun) overLimit(vector promql.Vector) bool {
	return e.Group.Limit > 0 && len(vector) > e.Group.Limit
}

// alert takes a copy of the rule's alerts through the windows, and commits the new transitions of those that are decided.
func (e earlyRun) alert(ctx context.Context, windows []promql.Vector) error {
	committed := e.State.Rule(e.rule.Key)
	alerts := map[string]rulestate.Alert{}
	maps.Copy(alerts, committed.Alerts)
	op := rulestate.Early{Group: e.State.ID, Revision: e.State.Revision, Expect: e.State.Next, Rule: e.rule.Key}
	for i, vector := range windows {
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
	op.Transitions = e.fit(op.Transitions, committed)
	if len(op.Transitions) == 0 {
		return nil
	}
	return e.store.Commit(ctx, op)
}

// fit returns the first transitions, as many as one entry and the rule's share of its tenant's memory have room for.
func (e earlyRun) fit(found []rulestate.Transition, committed rulestate.Rule) []rulestate.Transition {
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
func (e earlyRun) advance(ctx context.Context, alerts map[string]rulestate.Alert, vector promql.Vector, window int64) ([]rulestate.Transition, error) {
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
func (e earlyRun) annotate(ctx context.Context, found []rulestate.Transition, vector promql.Vector, window int64) error {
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

// record writes the decided points that it has not written before. The group's own windows write them again,
// which changes nothing, and add the stale markers. Until then a series that has ended looks late to its readers.
func (e earlyRun) record(ctx context.Context, windows []promql.Vector, p *ruleProgress) error {
	recorded := map[string]int64{}
	var batch []model.Series
	for i, vector := range windows {
		out := output{at: e.window(i)}
		if _, err := e.rule.record(vector, rulestate.Rule{}, &out); err != nil || e.overLimit(vector) {
			break
		}
		for _, point := range out.points {
			if !e.decided(point.Labels, out.at) {
				continue
			}
			recorded[string(point.Labels)] = out.at
			if out.at > p.recorded[string(point.Labels)] {
				batch = append(batch, point)
			}
		}
		if len(batch) > maxEarlyItems {
			break
		}
	}
	if len(batch) > 0 {
		priority := e.rule.priority(e.Graph)
		if _, err := e.store.Write(ctx, batch, func(model.Labels) Priority { return priority }); err != nil {
			return err
		}
	}
	p.recorded = recorded
	return nil
}

// seesRecorded reports whether a selector could read what some rule records. One that names no metric is taken to.
func (g *Graph) seesRecorded(s selector) bool {
	return len(g.records[s.name]) > 0 || (s.name == "" && len(g.records) > 0)
}
