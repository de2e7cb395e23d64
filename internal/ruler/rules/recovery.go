package rules

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A recovery may have lost points in a span of time. To a rule that is a trouble whose points never come. So its series are checked
// for gaps in the span, as in an early pass, and the outputs that one of those could change are in doubt. But no window waits:
// an alert that is in doubt neither fires nor resolves, and a recording rule gets a gap. Both end once the rule has left the span behind.

const (
	// lostPointLasts is how long after a lost point a selector without a range may still lack a newer one.
	lostPointLasts = 2 * time.Minute
	// narrowings is about how often the rest of a long span is read again while its windows are evaluated.
	narrowings = 16
	// farFuture is the limit of an outlook by which nothing lags but for its troubles.
	farFuture = math.MaxInt64 / 4
)

// A Recovery is what a group has learnt from its answers of the points that a recovery may have lost. The zero value says that there are none.
type Recovery struct {
	// Watermark is the tenant's, as of a time before the queries to come.
	Watermark int64

	reported, span watermark.Span
	// checks save reading the whole span again for each window of a backlog.
	checks map[*query.Prepared]*gapCheck
}

// A gapCheck has those of a rule's series that have a gap in the span.
type gapCheck struct {
	// through is the time up to which their points had all arrived.
	through int64
	outlook *watermark.Outlook
	// lagging gives each the start of its first gap, among those that end after since.
	lagging []query.LaggingSeries
	since   int64
}

// Note takes an answer's query.Coverage.LostSpan. A recovery that was run with a date that is ahead must hold nothing beyond now.
func (rec *Recovery) Note(lost watermark.Span, now int64) {
	if joined := watermark.JoinLostSpans(rec.reported, lost); joined != rec.reported {
		rec.reported, rec.span, rec.checks = joined, watermark.Span{From: joined.From, To: min(joined.To, now)}, nil
	}
}

// provenByPoints reports whether a rule compares single points with a number, so that each breach was really measured.
func (r *Rule) provenByPoints() bool {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(r.Expr.String())
	comparison, ok := expr.(*parser.BinaryExpr)
	if err != nil || r.Recording || !ok || !comparison.Op.IsComparisonOperator() || comparison.RHS.Type() != parser.ValueTypeScalar {
		return false
	}
	switch left := comparison.LHS.(type) {
	case *parser.VectorSelector:
		return !strings.Contains(left.Name, ":") // What a rule has recorded was not measured.
	case *parser.Call:
		return left.Func.Name == "last_over_time"
	}
	return false
}

// newestRead returns the latest time that a rule reads in some windows, by the selectors that reach into the span. It is 0 if none does.
func (rec *Recovery) newestRead(r *Rule, first, last int64) (newest int64) {
	if rec == nil || rec.span.To == 0 || r.provenByPoints() {
		return 0
	}
	for _, s := range r.reads {
		if until := last + s.ahead.Milliseconds(); rec.span.From < until && first-cmp.Or(s.back, lostPointLasts).Milliseconds() <= rec.span.To {
			newest = max(newest, until)
		}
	}
	return newest
}

// check looks for gaps in the series of a rule. Where they cannot tell, its outlook puts all the rule's outputs in doubt.
func (rec *Recovery) check(ctx context.Context, store Store, r *Rule, window int64) (*gapCheck, error) {
	c := &gapCheck{through: math.MaxInt64, outlook: &watermark.Outlook{Unseen: rec.span.From, Limit: rec.span.From}}
	// A series that has been lost altogether shows no gap, and in a partition that started again empty they all have been.
	if rec.span.From == 0 || r.analysis.opaque {
		return c, nil
	}
	o := &watermark.Outlook{Tenant: rec.span.From, Unseen: farFuture, Limit: farFuture, Troubles: []watermark.Trouble{{Span: rec.span}}}
	lagging, err := store.Lagging(ctx, r.Expr, window, o)
	switch {
	case isFault(err), errors.Is(err, ErrLost):
		c.through = rec.Watermark
		return c, nil
	case err != nil:
		return nil, err
	}
	return &gapCheck{through: rec.Watermark, outlook: o, lagging: lagging, since: o.Tenant}, nil
}

// narrow forgets the gaps that a rule has left behind by a window, so that a few lost points do not put in doubt all the outage that followed.
func (c *gapCheck) narrow(ctx context.Context, store Store, g *Group, r *Rule, window int64) error {
	since := window
	for _, s := range r.reads {
		since = min(since, window-cmp.Or(s.back, lostPointLasts).Milliseconds())
	}
	if since-c.since < max(1, (c.outlook.Troubles[0].To-since)/narrowings) {
		return nil
	}
	// By this outlook every gap counts, also one before a series' first point. A query for the span's start selects those that have not come back.
	o := &watermark.Outlook{Tenant: since, Unseen: since, Limit: farFuture}
	later, err := store.Lagging(ctx, r.Expr, c.outlook.Tenant-g.Ahead.Milliseconds(), o)
	if err != nil && !isFault(err) && !errors.Is(err, ErrLost) {
		return err
	}
	marks := map[string]int64{}
	for _, d := range later {
		if mark, twice := marks[string(d.Labels)]; !twice || d.Watermark < mark {
			marks[string(d.Labels)] = d.Watermark
		}
	}
	for i, d := range c.lagging {
		c.lagging[i].Watermark = max(d.Watermark, marks[string(d.Labels)])
	}
	c.since = since
	return nil
}

// SetRecovery gives the window the Recovery that its store keeps up to date.
func (w *Window) SetRecovery(rec *Recovery) { w.recovery = rec }

// doubts says which of a rule's outputs lost points could change in one window.
type doubts struct {
	marks  outputWatermarks
	newest int64
}

func (d *doubts) cover(output model.Labels) bool { return d.marks.of(output) < d.newest }

// checkRecovery must follow the rule's query, from which the group learns of a recovery. It returns nil if no output is in doubt.
func (w *Window) checkRecovery(ctx context.Context, store Store, r *Rule) (_ *doubts, err error) {
	rec := w.recovery
	newest := rec.newestRead(r, w.state.Next, w.state.Next)
	if newest == 0 {
		if rec != nil {
			delete(rec.checks, r.Expr)
		}
		return nil, nil
	}
	c := rec.checks[r.Expr]
	// What rules write is complete only up to the window before, whatever the watermark says.
	readsRules := w.out.graph.readsRules(r.reads)
	if readsRules {
		newest -= w.longestInterval().Milliseconds()
	}
	if c == nil || c.through < newest || readsRules {
		if c, err = rec.check(ctx, store, r, w.state.Next); err != nil {
			return nil, err
		}
		if rec.checks == nil {
			rec.checks = map[*query.Prepared]*gapCheck{}
		}
		rec.checks[r.Expr] = c
	}
	if slices.ContainsFunc(c.lagging, func(d query.LaggingSeries) bool { return d.Watermark < newest }) {
		if err := c.narrow(ctx, store, w.group, r, w.state.Next); err != nil {
			return nil, err
		}
	}
	if marks := r.analysis.watermarks(c.outlook, c.lagging); marks.least() < newest {
		return &doubts{marks, newest}, nil
	}
	return nil, nil
}

// longestInterval is that of the group, or of one that it reads.
func (w *Window) longestInterval() time.Duration {
	longest := w.group.Interval
	for _, f := range w.out.graph.Dependencies(w.state.ID) {
		longest = max(longest, w.out.graph.flows[f.ID].Interval)
	}
	return longest
}

// despiteRecovery returns a rule's breaches without those that are in doubt, so that a pending alert begins again, and with the firing
// alerts that are. It also returns an error to show if that has changed anything, or if a recording rule is in doubt.
func (w *Window) despiteRecovery(ctx context.Context, store Store, r *Rule, before rulestate.Rule, breaches map[string]rulestate.Alert) (_ map[string]rulestate.Alert, shown, _ error) {
	d, err := w.checkRecovery(ctx, store, r)
	if d == nil {
		return breaches, nil, err
	}
	if r.Recording {
		return nil, w.noteRecovery(r, "what it records may be wrong"), nil
	}
	judged := map[string]rulestate.Alert{}
	withheld := false
	for key, a := range before.Alerts {
		if _, breached := breaches[key]; a.Firing() && !breached && d.cover(a.Labels) {
			judged[key], withheld = a, true
		}
	}
	for key, a := range breaches {
		if before.Alerts[key].Firing() || !d.cover(a.Labels) {
			judged[key] = a
		} else {
			withheld = true
		}
	}
	if withheld {
		shown = w.noteRecovery(r, "the alerts that those could change neither fire nor resolve")
	}
	return judged, shown, nil
}

func (w *Window) noteRecovery(r *Rule, outcome string) error {
	w.noteGap(r, w.state.Next-1)
	return faultf("a recovery at %s may have lost points that this rule reads, so for now %s", time.UnixMilli(w.recovery.span.To).UTC().Format(time.RFC3339), outcome)
}

// checkRecovery adds to the result of a replay the series that have a gap in the span. It leaves the rule to the group's own windows if all its outputs are in doubt.
func (e *replay) checkRecovery(ctx context.Context, found *result, last int64) error {
	if e.Recovery.newestRead(e.rule, found.first, last) == 0 {
		return nil
	}
	c, err := e.Recovery.check(ctx, e.store, e.rule, last)
	if err != nil {
		return err
	}
	if c.outlook.Limit != farFuture {
		return fault{errGapAhead}
	}
	found.lagging = slices.Concat(found.lagging, c.lagging)
	return nil
}
