package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A look replays an alerting rule from no alerts at all, one "for" before the windows in question, and follows each spell that
// it finds to its end. ALERTS shows what the lane made of the same windows. A spell of which that shows nothing pages late, or is
// reported if its alert has paged since. One that lasts into the present gives its alert an earlier start.
//
// In the windows that are not settled yet, only those breaches count that the lane has confirmed too.

// lookPiece is how many windows a look holds the results of at once.
const lookPiece = 20

// triesOfAFailure is how often a look is tried in which some windows fail. The cause may pass, or may show in the rule's next window.
const triesOfAFailure = 3

var errLookUnfinished = errors.New("some windows have failed, or the rule has no room for all the spells that it has missed")

// A pastSpell is one that a look has found.
type pastSpell struct {
	rulestate.Alert
	// end is the window in which it ended, or 0.
	end int64
	// hasPaged says that ALERTS has some of it, and unwritten are the windows in which ALERTS lacks it.
	hasPaged  bool
	unwritten []int64
}

// A rerun is the replay of one rule in a look.
type rerun struct {
	*Look
	rule   *Rule
	view   pastView
	checks *confirmer
	// deleted has the deletedThrough of the alerts so far.
	deleted map[string]int64
	// asked are the windows in question.
	asked  span
	stored *query.Prepared
	holes  holeJudge

	alerts map[string]rulestate.Alert
	open   map[string]*pastSpell
	ended  []*pastSpell
	// seen is the last window's ALERTS, and pagedAt the latest window in which that has each alert as firing.
	seen    map[string]bool
	pagedAt map[string]int64
}

// atAlerts deals with a rule's late windows unless they are quiet, and with some of those in which it has failed.
func (l *Look) atAlerts(ctx context.Context, r *Rule, isQuiet bool) error {
	known, late := l.State.Rule(r.Key), l.lateWindows(r)
	op := l.op(r.Key)
	op.Unjudged = known.Unjudged
	switch hasLate := !isQuiet && late.first <= late.last; {
	case hasLate && known.Unjudged.From != 0: // It may still be failing, and they are made up together.
		op.Unjudged = watermark.Span{From: min(known.Unjudged.From, late.first), To: max(known.Unjudged.To, late.last)}
		return l.store.CommitLook(ctx, op)
	case hasLate:
		return l.replay(ctx, late, op)
	case !mayMakeUp(known, l.State, l.settled):
		return nil
	}
	failed := l.windowsOf(r, known.Unjudged)
	failed.last = min(failed.last, failed.first+(maxMadeUp-1)*l.interval())
	if op.Unjudged.From = max(failed.first, failed.last+l.interval()); op.Unjudged.From > op.Unjudged.To {
		op.Unjudged = watermark.Span{}
	}
	return l.replay(ctx, failed, op)
}

// replay commits an operation with what it finds in some windows, and then adds that to ALERTS. A crash in between can cost a page
// twice, where the other order could lose it.
func (l *Look) replay(ctx context.Context, asked span, op rulestate.Look) error {
	r := asked.rule
	stored, err := query.Prepare(fmt.Sprintf("last_over_time(%s{%s=%q}[2ms])", alertsMetric, labels.AlertName, r.Name))
	if err != nil {
		return fault{err}
	}
	n := &rerun{
		view: l.viewOf(r), checks: l.confirmer(l.store, &Batch{}, l.Group, l.State.GroupID(), r, l.State.Last), deleted: map[string]int64{},
		Look: l, rule: r, asked: asked, stored: stored, holes: holeJudge{Holes: l.Holes, store: l.store, rule: r, at: l.State.Last},
		alerts: map[string]rulestate.Alert{}, open: map[string]*pastSpell{}, pagedAt: map[string]int64{},
	}
	if asked.first <= asked.last && !n.view.isFalse {
		if err := n.run(ctx); err != nil {
			return err
		}
	}
	points, isWhole := n.fill(&op)
	if known := l.State.Rule(r.Key).Unjudged; !isWhole {
		op.Unjudged = known
	} else if len(op.Missed)+len(op.Put)+len(points) == 0 && op.Unjudged == known {
		return nil
	}
	if err := l.store.CommitLook(ctx, op); err != nil {
		return err
	}
	if err := n.write(ctx, points, op.Unjudged); err != nil || isWhole {
		return err
	}
	return errLookUnfinished
}

// write adds to ALERTS, and notes it if there is no room. The rule's unjudged windows are given.
func (n *rerun) write(ctx context.Context, points []model.Series, unjudged watermark.Span) error {
	isLeftOut := false
	for some := range slices.Chunk(points, maxEarlyItems/10) {
		leftOut, err := n.store.Write(ctx, some, func(model.Labels) Priority { return n.rule.priority(n.Dependences.Graph) })
		if err != nil {
			return err
		}
		isLeftOut = isLeftOut || len(leftOut) > 0
	}
	if !isLeftOut {
		return nil
	}
	op := n.op(n.rule.Key)
	op.Unjudged, op.Unwritten = unjudged, watermark.Span{From: n.asked.first, To: n.State.Last}
	return n.store.CommitLook(ctx, op)
}

// run goes on beyond the windows in question for as long as one of their spells does, or a missed one may have been followed by a page.
func (n *rerun) run(ctx context.Context) error {
	first := n.firstWindow(n.rule, n.asked.first-(n.rule.For+n.rule.KeepFiringFor).Milliseconds()-2*n.interval())
	if n.isLast { // The gaps must be older than the results.
		if _, err := n.checks.awaitAny(ctx, watermark.Span{From: first, To: n.State.Last}); err != nil {
			return err
		}
	}
	for ; first <= n.State.Last; first += lookPiece * n.interval() {
		isMissed := func(s *pastSpell) bool { return !s.hasPaged }
		if first > n.asked.last && len(n.alerts) == 0 && !slices.ContainsFunc(n.ended, isMissed) {
			return nil
		}
		piece := span{n.rule, first, min(first+(lookPiece-1)*n.interval(), n.State.Last)}
		results, hasResult, err := n.resultsIn(ctx, n.view.Expr, piece, n.rule.analysis.opaque)
		if err != nil {
			return err
		}
		if slices.Contains(hasResult, false) && n.tries[n.rule.Key] < triesOfAFailure-1 {
			return errLookUnfinished
		}
		if len(n.alerts)+len(n.ended) == 0 && (&result{windows: results}).isEmpty() {
			continue
		}
		stored, _, err := n.resultsIn(ctx, n.stored, piece, false)
		if err != nil {
			return err
		}
		for i, vector := range results {
			window := first + int64(i)*n.interval()
			if n.see(window, stored[i]); hasResult[i] && (n.Group.Limit == 0 || len(vector) <= n.Group.Limit) {
				if err := n.advance(ctx, window, vector); err != nil && !isFault(err) {
					return err
				}
			}
			n.compare(window)
		}
	}
	return nil
}

// see takes a window's ALERTS.
func (n *rerun) see(window int64, stored promql.Vector) {
	n.seen = make(map[string]bool, len(stored))
	for _, s := range stored {
		key := storedKey(model.FromPrometheus(s.Metric))
		if n.seen[key] = true; s.Metric.Get("alertstate") == "firing" {
			n.pagedAt[key] = window
		}
	}
}

// storedKey returns what an alert has in common with its ALERTS. It may have an alertstate of its own, which that replaces.
func storedKey[L ~string | ~[]byte](ls L) string {
	return labelFilter{names: []string{model.MetricName, "alertstate"}}.project(model.Labels(ls))
}

// withoutDoubtful takes out the breaches that the lane did not have, and that may not be due to late points.
func (n *rerun) withoutDoubtful(ctx context.Context, window int64, breaches map[string]rulestate.Alert) (map[string]rulestate.Alert, error) {
	for key, a := range breaches {
		_, goesOn := n.alerts[key]
		isDoubtful := window > n.asked.last && !goesOn
		if !isDoubtful && !n.seen[storedKey(key)] {
			if _, known := n.deleted[key]; !known {
				n.deleted[key] = n.checks.deletedThrough(n.rule, a.Labels)
			}
			isDoubtful = !n.isSettled(window) || window <= n.deleted[key]
			if n.isLast && !isDoubtful {
				wait, err := n.checks.await(ctx, watermark.Span{From: window, To: window}, a.Labels)
				if isDoubtful = wait != nil; err != nil {
					return nil, err
				}
			}
		}
		if isDoubtful {
			delete(breaches, key)
		}
	}
	starts := slices.DeleteFunc(n.rule.changesOf(breaches, rulestate.Rule{Alerts: n.alerts}, window), func(c alertChange) bool {
		return c.effect != present || n.seen[storedKey(c.labels)]
	})
	return n.checks.withoutShortRecords(ctx, n.External, window, starts, breaches, n.alerts)
}

// advance moves the alerts on by a window's result.
func (n *rerun) advance(ctx context.Context, window int64, vector promql.Vector) error {
	bare := *n.rule
	bare.annotations = nil
	breaches, err := bare.breaches(ctx, vector, &expander{store: n.store, external: n.External, at: window})
	if err != nil {
		return err
	}
	if breaches, err = n.withoutDoubtful(ctx, window, breaches); err != nil {
		return err
	}
	if breaches, err = n.holes.judge(ctx, window, breaches, n.alerts); err != nil {
		return err
	}
	change := n.rule.changeOf(breaches, rulestate.Rule{Alerts: n.alerts}, window)
	for _, ls := range change.Drop {
		if s := n.open[string(ls)]; s != nil && window >= n.asked.first {
			s.end, n.ended = window, append(n.ended, s)
		}
		delete(n.open, string(ls))
		delete(n.alerts, string(ls))
	}
	var annotated map[string]rulestate.Alert
	for _, a := range change.Put {
		key := string(a.Labels)
		if n.alerts[key] = a; !a.Firing() {
			continue
		}
		if n.open[key] == nil {
			if annotated == nil && n.pagedAt[storedKey(key)] != window {
				if annotated, err = n.rule.breaches(ctx, vector, &expander{store: n.store, external: n.External, at: window}); err != nil {
					return err
				}
			}
			a.Annotations = annotated[key].Annotations
			n.open[key] = &pastSpell{Alert: a}
		}
		n.open[key].Hole = a.Hole
	}
	return nil
}

func (n *rerun) isSettled(window int64) bool { return window+n.Group.Ahead.Milliseconds() <= n.settled }

// compare notes which of the spells ALERTS has in a window.
func (n *rerun) compare(window int64) {
	for key, s := range n.open {
		if n.pagedAt[storedKey(key)] != window {
			s.unwritten = append(s.unwritten, window)
			continue
		}
		if s.hasPaged = true; window >= n.asked.last { // The lane, or an earlier look, has the rest of it.
			n.ended = append(n.ended, s)
			delete(n.open, key)
			delete(n.alerts, key)
		}
	}
}

// fill adds to an operation as much as the rule has room for, and returns the points of ALERTS that go with that.
func (n *rerun) fill(op *rulestate.Look) (points []model.Series, isWhole bool) {
	known := n.State.Rule(n.rule.Key)
	spells, wanted := n.withLasting(known), 0
	for _, s := range spells {
		if !s.hasPaged {
			wanted += s.Bytes()
		}
	}
	room := 0
	if wanted > 0 {
		room = n.store.Reserve(n.State, n.rule, min(wanted, maxResultBytes))
	}
	current := known.Current()
	for _, s := range spells {
		if !s.hasPaged {
			if room -= s.Bytes(); room < 0 || len(points) > maxEarlyItems {
				return points, false
			}
		}
		key := string(s.Labels)
		mayHavePaged := s.FiredAt <= known.Unwritten.To && known.Unwritten.From < s.end
		hasPagedSince := n.pagedAt[storedKey(key)] >= s.end || current[key].Firing() || known.Early[key].Window != 0
		switch {
		case s.hasPaged:
		case s.end == 0:
			op.Put = append(op.Put, s.Alert)
		case s.Hole.Until == 0 && (mayHavePaged || hasPagedSince): // Its page would be a second one, or would end the later one.
			s.Hole = rulestate.Hole{Until: s.end, Cause: rulestate.Late}
			fallthrough
		default:
			op.Missed = append(op.Missed, rulestate.Transition{Alert: s.Alert, Window: s.end})
		}
		points = append(points, n.pointsOf(s, known.Alerts[string(s.Labels)])...)
	}
	return points, true
}

// withLasting returns the spells that have ended, and then the alerts that the lane has as pending for too short a time, or lacks.
func (n *rerun) withLasting(known rulestate.Rule) []*pastSpell {
	spells := slices.Clone(n.ended)
	slices.SortFunc(spells, func(a, b *pastSpell) int {
		return cmp.Or(cmp.Compare(a.FiredAt, b.FiredAt), slices.Compare(a.Labels, b.Labels))
	})
	for _, key := range slices.Sorted(maps.Keys(n.alerts)) {
		a, s := n.alerts[key], cmp.Or(n.open[key], &pastSpell{})
		old, exists := known.Alerts[key]
		if s.hasPaged || old.Firing() || known.Early[key].Window != 0 || (exists && old.ActiveAt <= a.ActiveAt) {
			continue
		}
		if a.Annotations = s.Annotations; exists {
			a.Annotations = old.Annotations
		}
		spells = append(spells, &pastSpell{Alert: a, unwritten: s.unwritten})
	}
	return spells
}

// pointsOf returns what ALERTS lacks of a spell, given its alert as the lane has it. The first value for a time stays, so
// they come just before their windows, in which the lane may have put a stale marker. A marker leaves room for a later look's point.
func (n *rerun) pointsOf(s *pastSpell, old rulestate.Alert) (points []model.Series) {
	write := func(at int64, add func(*output)) {
		out := output{at: at}
		add(&out)
		points = append(points, out.batch()...)
	}
	for _, window := range s.unwritten {
		write(window-1, func(o *output) { o.alert(s.Alert) })
	}
	if len(s.unwritten) > 0 && s.end == s.unwritten[len(s.unwritten)-1]+n.interval() {
		write(s.end-2, func(o *output) { o.ended(s.Alert) })
	}
	if s.end == 0 && !s.hasPaged && s.Firing() && old.Labels != nil {
		write(n.State.Last+1, func(o *output) { o.stale(stateSeries(old)) })
	}
	return points
}
