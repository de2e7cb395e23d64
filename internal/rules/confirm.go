package rules

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// The watermark waits for late points only if it has seen a reason. A sender can also fail unseen, and its series then
// look just like those of a dead one until it tries again. *Confirmation* covers that without any evidence.
//
// The invariant: in a window that a young gap can reach, nothing is recorded, and no alert starts, lasts or ends unless
// its breach is final. A gap is young until it is as old as the tenant's confirm_seconds. So if the points come in time,
// the window sees them. If they never come, it gives the same as without confirmation, and only later.
//
// Nothing here asks which way a gap would move a result: an average, a ratio or a last value can go either way. The rule
// waits in a lane of its own, and early passes deal with its other outputs meanwhile. gaps.go finds the gaps.
//
// A rule that has neither a result nor an alert asks nothing, which is what keeps this cheap. look.go finds what it has missed.

// A Confirmation says which gaps are old enough to be believed. The zero value believes all.
type Confirmation struct {
	// Through is the latest time at which the first point of such a gap was due.
	Through int64
	// Span is how long the watermark must be past a gap's first point for that, and Lateness is the tenant's.
	Span, Lateness int64
	// Selectors may be nil.
	Selectors   *Selectors
	Dependences *Dependences
	// Suspects are the times at which records may be short, and can be made again. See short_records.go.
	Suspects tenant.ShortRecords
	// Deletions say which of those may differ for another reason.
	Deletions tenant.Traces
	// cutOff has the sources whose gaps have not aged since they fell silent, and cutOffThrough is Through for their series.
	cutOff        []watermark.Trouble
	cutOffThrough int64
}

// NewConfirmation returns the times of a tenant's Confirmation, given its confirm_seconds.
//
// A gap does not age while Tidemark is out of its sender's reach, for as long as the outlook awaits that failure. If the
// failure is that of one source, it stops the gaps of all others too, but only for a horizon.
func NewConfirmation(o *watermark.Outlook, after, lateness time.Duration) Confirmation {
	now := o.Limit
	for _, failure := range o.OutOfReach() {
		now = min(now, max(failure.From-1, o.Unseen))
	}
	span := max(after-lateness, 0).Milliseconds()
	c := Confirmation{Through: now - span, Span: span, Lateness: lateness.Milliseconds(), cutOffThrough: now - span}
	for _, t := range o.CutOff() {
		if t.From <= now {
			c.cutOff, c.cutOffThrough = append(c.cutOff, t), min(c.cutOffThrough, t.From-1-span)
		}
	}
	return c
}

// throughFor is Through for the series of a source that is cut off, or for any other.
func (c Confirmation) throughFor(isCutOff bool) int64 {
	if isCutOff && len(c.cutOff) > 0 {
		return c.cutOffThrough
	}
	return c.Through
}

// Unconfirmed is why a rule waits whose window a young gap can reach.
type Unconfirmed struct {
	// Due is when the gap's first point was due, or a later time if the gap does not age. The rule is to look again once
	// Confirmation.Through gets there. The wait is also over if the points come.
	Due    int64
	missed int64
	rule   string
	// series is nil if the gaps could not be checked.
	series model.Labels
}

func (u *Unconfirmed) Error() string {
	if u.series == nil {
		return fmt.Sprintf("the series of rule %.200s could not be checked for points that may only be late", u.rule)
	}
	return fmt.Sprintf("rule %.200s lacks points that may only be late, such as that of %.300s at %s",
		u.rule, u.series.String(), time.UnixMilli(u.missed).UTC().Format(time.RFC3339))
}

// An alertChange is an alert that starts or ends in a window. Its effect is present or absent.
type alertChange struct {
	labels model.Labels
	effect effect
}

// changesOf returns the alerts that would become pending, fire or end in a window. It leaves out those that an early
// pass has settled.
func (r *Rule) changesOf(breaches map[string]rulestate.Alert, before rulestate.Rule, window int64) (changes []alertChange) {
	change := r.changeOf(breaches, before, window)
	for _, a := range change.Put {
		if old, known := before.Alerts[string(a.Labels)]; !known || old.Firing() != a.Firing() {
			changes = append(changes, alertChange{a.Labels, present})
		} else if a.KeptSince == window {
			changes = append(changes, alertChange{a.Labels, absent})
		}
	}
	for _, ls := range change.Drop {
		changes = append(changes, alertChange{ls, absent})
	}
	return slices.DeleteFunc(changes, func(c alertChange) bool { return before.Early[string(c.labels)].Window >= window })
}

// mayWait reports whether a gap that a window can read may still be young.
func (c Confirmation) mayWait(window int64) bool { return c.Span > 0 && window > c.throughFor(true) }

// subjectsOf returns the alerts of a window that a gap could start, prolong or end.
func (c *confirmer) subjectsOf(breaches map[string]rulestate.Alert, before rulestate.Rule, window int64) (subjects []model.Labels) {
	add := func(a rulestate.Alert) {
		// An early pass has checked the windows up to its transition, unless it went by the complete series alone.
		if t := before.Early[string(a.Labels)]; t.Window < window || t.Hides.To != 0 {
			subjects = append(subjects, a.Labels)
		}
	}
	if len(breaches) > 0 && !c.selectors().areBreachesFinal {
		for _, a := range breaches {
			add(a)
		}
	}
	for key, a := range before.Alerts {
		if _, lasts := breaches[key]; !lasts {
			add(a)
		}
	}
	return subjects
}

// awaitAll returns the wait of the alert that is confirmed first, as an error.
func (c *confirmer) awaitAll(ctx context.Context, window int64, alerts []model.Labels) error {
	var first *Unconfirmed
	c.narrowTo(alerts)
	for _, alert := range alerts {
		wait, err := c.await(ctx, watermark.Span{From: window, To: window}, alert)
		if err != nil {
			return err
		}
		if first == nil || (wait != nil && wait.Due < first.Due) || (wait != nil && wait.Due == first.Due && wait.Error() < first.Error()) {
			first = wait
		}
	}
	if first == nil {
		return nil
	}
	return first
}

func (w *Window) confirmer(store Store, r *Rule) *confirmer {
	return w.Confirmation.confirmer(store, w.batch, w.group, w.state.GroupID(), r, max(w.batch.last, w.state.Next))
}

// askForGapsFirst comes before the batch is filled. It asks for the rules that are sure to need that, so that their results
// are newer than their gaps, and need not be read again.
func (w *Window) askForGapsFirst(ctx context.Context, store Store, spans []span) {
	if !w.Confirmation.mayWait(w.state.Next + w.group.Ahead.Milliseconds()) {
		return
	}
	var askers []*confirmer
	for _, s := range spans {
		before := w.state.Rule(s.rule.Key)
		if before.Error != "" || (!s.rule.Recording && len(before.Alerts) == 0) {
			continue
		}
		c := w.confirmer(store, s.rule)
		if subjects := c.subjectsOf(before.Alerts, before, w.state.Next); s.rule.Recording || len(subjects) > 0 {
			c.narrowTo(subjects)
			askers = append(askers, c)
		}
	}
	askTogether(ctx, askers)
}

// confirmedRecords returns a recording rule's result. It fails with an *Unconfirmed if the rule must wait.
func (w *Window) confirmedRecords(ctx context.Context, store Store, r *Rule) (promql.Vector, error) {
	c := w.confirmer(store, r)
	for {
		// The result comes first, so that a rule which cannot be evaluated owes its window, and says why.
		vector, err := w.queryOrCorrect(ctx, store, r)
		if err != nil {
			return nil, err
		}
		wait, err := c.awaitAny(ctx, watermark.Span{From: w.state.Next, To: w.state.Next})
		if err != nil {
			return nil, err
		}
		if wait != nil {
			return nil, wait
		}
		if !c.hasAskedSince(w.readAfter) {
			return vector, nil
		}
		w.batch.take(r)
	}
}

// confirmedBreaches evaluates an alerting rule. It fails with an *Unconfirmed if the rule must wait.
func (w *Window) confirmedBreaches(ctx context.Context, store Store, r *Rule, before rulestate.Rule) (map[string]rulestate.Alert, overflow, error) {
	at := w.state.Next
	vector, err := w.query(ctx, store, r)
	if err != nil {
		return nil, overflow{}, err
	}
	breaches, over, err := w.breachesOf(ctx, store, r, before, vector)
	if err != nil || len(breaches)+len(before.Alerts) == 0 || w.Confirmation.Span == 0 {
		return breaches, over, err
	}
	c := w.confirmer(store, r)
	changes := r.changesOf(breaches, before, at)
	c.isThorough = len(changes) > 0
	for readAfter := w.readAfter; c.mayWait(at); {
		if err := c.awaitAll(ctx, at, c.subjectsOf(breaches, before, at)); err != nil {
			return nil, over, err
		}
		if !c.hasAskedSince(readAfter) {
			break
		}
		readAfter = w.batch.gaps.count()
		w.batch.take(r) // Its later windows are as old as this one.
		again, err := c.instant(ctx, r.Expr, at)
		if err != nil {
			return nil, over, err
		}
		if isSameResult(vector, again) {
			break
		}
		vector = again
		if breaches, over, err = w.breachesOf(ctx, store, r, before, vector); err != nil {
			return nil, over, err
		}
		changes = r.changesOf(breaches, before, at)
	}
	c.last = at
	breaches, err = c.withoutShortRecords(ctx, w.external, at, changes, breaches, before.Alerts)
	return breaches, over, err
}

func isSameResult(a, b promql.Vector) bool {
	values := make(map[uint64]uint64, len(a))
	for _, s := range a {
		values[s.Metric.Hash()] = math.Float64bits(s.F)
	}
	return len(a) == len(b) && !slices.ContainsFunc(b, func(s promql.Sample) bool {
		bits, ok := values[s.Metric.Hash()]
		return !ok || bits != math.Float64bits(s.F)
	})
}

// instant reads an expression's result in a window again. In an early pass that may be beyond the watermark.
func (c *confirmer) instant(ctx context.Context, expr *query.Prepared, window int64) (promql.Vector, error) {
	if c.rule.analysis.opaque { // It means something else in a range query, and has no early passes.
		return instant(ctx, c.store, expr, window)
	}
	matrix, _, err := c.store.QueryRange(ctx, RangeQuery{Expr: expr, First: window, Last: window, Step: 1, Outlook: c.outlook, Confirms: c.rule.Name})
	return byWindow(matrix, window, window, 1)[0], err
}
