package rules

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// The watermark waits for late points only if it has seen a reason. A sender can also fail unseen, and its series then
// look just like those of a dead one until it tries again. *Confirmation* covers that without any evidence.
//
// The invariant: no alert starts or ends in a window because of a gap, until the gap is as old as the tenant's
// confirm_seconds. The window is then evaluated again. So if the points come in time, the change does not happen, and
// if they never come, the alerts are the same as without confirmation, and only later.
//
// An alert may change because of a gap if lack.go says so of its rule, or if it starts while all of its series are
// silent. The question is asked only in a window in which an alert would change. The rule then waits in a lane of its
// own, and early passes send the pages of its other alerts meanwhile.

// A Confirmation says which gaps are old enough to be believed. The zero value believes all.
type Confirmation struct {
	// Through is the latest time at which the first point of such a gap was due.
	Through int64
	// Span is how long the watermark must be past a gap's first point for that, and Lateness is the tenant's.
	Span, Lateness int64
	Dependences    *Dependences
	// cutOff has the sources whose gaps have not aged since they fell silent, and cutOffThrough is Through for their series.
	cutOff        []watermark.Trouble
	cutOffThrough int64
	// found has the series with young gaps. The rules of one window or one early pass share it.
	found map[gapQuestion][]query.LaggingSeries
}

type gapQuestion struct {
	selector      string
	last, history int64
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

// Unconfirmed is why a rule waits whose alert would change because of a gap that is still young.
type Unconfirmed struct {
	// Due is when the gap's first point was due, or a later time if the gap does not age. The rule is to look again once
	// Confirmation.Through gets there. The wait is also over if the points come.
	Due    int64
	missed int64
	rule   string
	series model.Labels
}

func (u *Unconfirmed) Error() string {
	return fmt.Sprintf("an alert of rule %.200s would start or end for lack of points that may only be late, such as that of %.300s at %s",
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

// A confirmer judges the changes of one rule's alerts, in windows up to a last one.
type confirmer struct {
	Confirmation
	store Store
	rule  *Rule
	group uint64
	last  int64
	// written is the time up to which recorders have written all that the rule reads.
	written int64
	audits  map[auditKey]audit
	groups  map[uint64]*Group
	// outlook is that of an early pass, or nil.
	outlook *watermark.Outlook
	// narrow are labels that all the alerts have. A selector is asked only for the series that agree with them.
	narrow model.Labels
	gaps   map[gapLookup]gapIndex
	latest map[latestLookup]map[string]int64
	// breachesAreFinal asks the rule only once.
	breachesAreFinal func() bool
}

// A gapIndex has the series with gaps that a selector reads, by their labels that reach an alert.
type (
	gapIndex  map[string][]query.LaggingSeries
	gapLookup struct {
		selector, kept string
		history        int64
	}
	latestLookup struct {
		gapLookup
		window int64
	}
)

func (c *Confirmation) confirmer(store Store, group uint64, r *Rule, last int64) *confirmer {
	if c.found == nil {
		c.found = map[gapQuestion][]query.LaggingSeries{}
	}
	return &confirmer{
		Confirmation: *c, store: store, rule: r, group: group, last: last, written: math.MaxInt64, breachesAreFinal: sync.OnceValue(r.breachesAreFinal),
		gaps: map[gapLookup]gapIndex{}, latest: map[latestLookup]map[string]int64{},
		audits: map[auditKey]audit{}, groups: map[uint64]*Group{},
	}
}

// mayWait reports whether a gap that a window can read may still be young.
func (c Confirmation) mayWait(window int64) bool { return c.Span > 0 && window > c.throughFor(true) }

// hasAsked reports whether the store has been asked for gaps. Points may have filled one since the rule's result was read.
func (c *confirmer) hasAsked() bool { return len(c.gaps) > 0 }

// await returns an *Unconfirmed if a young gap may be why an alert changes. It names the gap that is believed last.
func (c *confirmer) await(ctx context.Context, window int64, change alertChange) (wait *Unconfirmed, _ error) {
	if !c.mayWait(window) {
		return nil, nil
	}
	for _, d := range c.Dependences.of(c.rule, change.effect) {
		found, err := c.lacking(ctx, window, change.labels, d)
		if err != nil {
			return nil, err
		}
		wait = later(wait, found)
	}
	if wait != nil || change.effect != present {
		return wait, nil
	}
	return c.allSilent(ctx, window, change.labels)
}

func later(a, b *Unconfirmed) *Unconfirmed {
	if a == nil || (b != nil && b.Due > a.Due) {
		return b
	}
	return a
}

// lacking returns the youngest gap that can have a dependence's effect on an alert.
func (c *confirmer) lacking(ctx context.Context, window int64, alert model.Labels, d dependence) (wait *Unconfirmed, _ error) {
	end := window - d.offset.Milliseconds()
	if d.recorded || d.throughAlerts || end <= c.throughFor(true) {
		return nil, nil
	}
	series, err := c.withGaps(ctx, d, alert)
	if err != nil || len(series) == 0 {
		return nil, err
	}
	for _, other := range d.against { // What is missing on both sides of a ratio leaves it as it was.
		theirs, err := c.withGaps(ctx, other, alert)
		if err != nil || slices.ContainsFunc(theirs, hasMissedAPoint) {
			return nil, err
		}
	}
	for _, s := range series {
		for _, g := range s.Gaps {
			if g.Unsure { // Nothing shows that a point is missing, unless the selector has lost sight of the series.
				if d.tolerated == 0 || g.After+d.shown.Milliseconds() > end {
					continue
				}
				g.Due = min(g.Due, g.After+d.shown.Milliseconds())
			}
			shows := max(g.Due, g.After+d.tolerated.Milliseconds())
			if g.Due > c.throughFor(s.Awaited) && shows <= min(end, g.Until) && g.Until >= end-d.length.Milliseconds() {
				wait = later(wait, c.waitFor(s, g))
			}
		}
	}
	return wait, nil
}

func hasMissedAPoint(s query.LaggingSeries) bool {
	return slices.ContainsFunc(s.Gaps, func(g watermark.Gap) bool { return !g.Unsure })
}

// allSilent returns a young gap if none of an alert's series has had a point since. Their last values may be out of date,
// unless no late point can end the breach. Deltas are left out, since they have points only when something happens.
func (c *confirmer) allSilent(ctx context.Context, window int64, alert model.Labels) (wait *Unconfirmed, _ error) {
	isRecorded := func(d dependence) bool { return d.recorded }
	if !slices.ContainsFunc(c.Dependences.of(c.rule, presence), isRecorded) && c.breachesAreFinal() {
		return nil, nil
	}
	all := slices.DeleteFunc(slices.Clone(c.Dependences.of(c.rule, presence)), func(d dependence) bool {
		return d.recorded || d.throughAlerts || d.offset != 0
	})
	lastPoint := int64(math.MinInt64)
	for i := range all {
		all[i].tolerated = 0 // Only a gap that has just begun matters.
		d := all[i]
		series, err := c.withGaps(ctx, d, alert)
		if err != nil {
			return nil, err
		}
		for _, s := range series {
			for _, g := range s.Gaps {
				isOpen := g.Paced && !g.Unsure && g.Due <= window && window <= g.Until
				if isOpen && len(s.Labels.Get(model.TemporalityLabel)) == 0 {
					wait, lastPoint = later(wait, c.waitFor(s, g)), max(lastPoint, g.After)
				}
			}
		}
	}
	for i := 0; i < len(all) && wait != nil; i++ {
		if latest, err := c.latestPoint(ctx, window, all[i], alert); err != nil || latest > lastPoint {
			return nil, err
		}
	}
	return wait, nil
}

func (c *confirmer) waitFor(s query.LaggingSeries, g watermark.Gap) *Unconfirmed {
	wait := &Unconfirmed{Due: g.Due, missed: g.Due, rule: c.rule.Name, series: s.Labels}
	if s.Awaited {
		wait.Due += c.Through - c.cutOffThrough
	}
	return wait
}

// withGaps returns the series with young gaps that a selector reads for an alert.
func (c *confirmer) withGaps(ctx context.Context, d dependence, alert model.Labels) ([]query.LaggingSeries, error) {
	key := c.lookupOf(d)
	if c.gaps[key] == nil {
		question := gapQuestion{key.selector, c.last, key.history}
		if _, known := c.found[question]; !known {
			found, err := c.findGaps(ctx, key)
			if err != nil {
				return nil, err
			}
			c.found[question] = found
		}
		c.gaps[key] = gapIndex{}
		for _, s := range c.found[question] {
			agreed := d.kept.project(s.Labels)
			c.gaps[key][agreed] = append(c.gaps[key][agreed], s)
		}
	}
	return c.gaps[key][d.kept.project(alert)], nil
}

// findGaps asks apart for the series of sources that are cut off, and returns those as awaited.
func (c *confirmer) findGaps(ctx context.Context, key gapLookup) ([]query.LaggingSeries, error) {
	text := "count(" + key.selector + ")"
	since := func(through int64) *watermark.Outlook {
		return watermark.AskForOverdue(watermark.Span{From: through + 1, To: c.last}, key.history)
	}
	_, found, err := c.ask(ctx, text, c.last, since(c.Through))
	if err != nil || len(c.cutOff) == 0 {
		return found, err
	}
	_, cutOff, err := c.ask(ctx, text, c.last, since(c.cutOffThrough).OnlyOf(c.cutOff))
	for _, s := range cutOff {
		s.Awaited = true
		found = append(found, s)
	}
	return found, err
}

// latestPoint returns the time of the newest point that a selector shows for an alert in a window, or 0.
func (c *confirmer) latestPoint(ctx context.Context, window int64, d dependence, alert model.Labels) (int64, error) {
	key := latestLookup{c.lookupOf(d), window}
	if c.latest[key] == nil {
		grouping := &parser.AggregateExpr{Op: parser.MAX, Without: !d.kept.only, Grouping: d.kept.names}
		result, _, err := c.ask(ctx, fmt.Sprintf("%s(timestamp(%s))", grouping.ShortString(), key.selector), window, c.outlook)
		if err != nil {
			return 0, err
		}
		c.latest[key] = map[string]int64{}
		for _, s := range result {
			c.latest[key][d.kept.project(model.FromPrometheus(s.Metric))] = int64(math.Round(1000 * s.Floats[0].F))
		}
	}
	return c.latest[key][d.kept.project(alert)], nil
}

func (c *confirmer) lookupOf(d dependence) gapLookup {
	var more []string
	for name, value := range c.narrow.All() {
		if d.kept.has(string(name)) {
			more = append(more, labels.MustNewMatcher(labels.MatchEqual, string(name), string(value)).String())
		}
	}
	selector := d.selector
	if open, hasMatchers := strings.CutSuffix(selector, "}"); len(more) > 0 && hasMatchers {
		selector = open + "," + strings.Join(more, ",") + "}"
	} else if len(more) > 0 {
		selector += "{" + strings.Join(more, ",") + "}"
	}
	key := gapLookup{selector: selector, kept: fmt.Sprint(d.kept)}
	if d.tolerated > 0 { // A series that it has lost sight of had its last points that long ago.
		key.history = d.shown.Milliseconds()
	}
	return key
}

// ask finds nothing if the query is beyond a limit, so the alert goes by the stored points.
func (c *confirmer) ask(ctx context.Context, text string, at int64, o *watermark.Outlook) (promql.Matrix, []query.LaggingSeries, error) {
	expr, err := query.Prepare(text)
	if err != nil {
		return nil, nil, nil
	}
	result, series, err := c.store.QueryRange(ctx, RangeQuery{Expr: expr, First: at, Last: at, Step: 1, Outlook: o, Confirms: c.rule.Name})
	if isFault(err) {
		return nil, nil, nil
	}
	return result, series, err
}

// instant returns an expression's result in a window, which in an early pass may be beyond the watermark.
func (c *confirmer) instant(ctx context.Context, expr *query.Prepared, window int64) (promql.Vector, error) {
	if c.rule.analysis.opaque { // It means something else in a range query, and has no early passes.
		return instant(ctx, c.store, expr, window)
	}
	matrix, _, err := c.store.QueryRange(ctx, RangeQuery{Expr: expr, First: window, Last: window, Step: 1, Outlook: c.outlook, Confirms: c.rule.Name})
	return byWindow(matrix, window, window, 1)[0], err
}

// awaitAll returns the wait of the change that is confirmed first, as an error.
func (c *confirmer) awaitAll(ctx context.Context, window int64, changes []alertChange) error {
	var first *Unconfirmed
	c.narrow = sharedLabels(changes)
	for _, change := range changes {
		wait, err := c.await(ctx, window, change)
		if err != nil {
			return err
		}
		if first == nil || (wait != nil && wait.Due < first.Due) {
			first = wait
		}
	}
	if first == nil {
		return nil
	}
	return first
}

func sharedLabels(changes []alertChange) (shared model.Labels) {
	if len(changes) == 0 {
		return nil
	}
	for name, value := range changes[0].labels.All() {
		if !slices.ContainsFunc(changes, func(c alertChange) bool { return string(c.labels.Get(string(name))) != string(value) }) {
			shared = model.AppendLabel(shared, name, value)
		}
	}
	return shared
}

// confirmedBreaches turns an alerting rule's result into its breaches. It fails with an *Unconfirmed if the rule must wait.
func (w *Window) confirmedBreaches(
	ctx context.Context, store Store, r *Rule, before rulestate.Rule, vector promql.Vector,
) (map[string]rulestate.Alert, overflow, error) {
	at := w.state.Next
	breaches, over, err := w.breachesOf(ctx, store, r, before, vector)
	if err != nil || len(breaches)+len(before.Alerts) == 0 || w.Confirmation.Span == 0 {
		return breaches, over, err
	}
	changes := r.changesOf(breaches, before, at)
	if len(changes) == 0 {
		return breaches, over, nil
	}
	c := w.Confirmation.confirmer(store, w.state.GroupID(), r, at)
	if err := c.awaitAll(ctx, at, changes); err != nil {
		return nil, over, err
	}
	if c.hasAsked() {
		again, err := c.instant(ctx, r.Expr, at)
		if err == nil && !isSameResult(vector, again) {
			if breaches, over, err = w.breachesOf(ctx, store, r, before, again); err == nil {
				changes = r.changesOf(breaches, before, at)
				err = c.awaitAll(ctx, at, changes)
			}
		}
		if err != nil {
			return nil, over, err
		}
	}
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

// confirm returns the breaches by which a replay goes on in a window. An alert whose change must wait lingers.
func (e *replay) confirm(
	ctx context.Context, c *confirmer, window int64, breaches, alerts map[string]rulestate.Alert,
) (map[string]rulestate.Alert, error) {
	if c.Span == 0 || (!c.mayWait(window) && !c.readsRecords()) {
		return breaches, nil
	}
	changes := e.rule.changesOf(breaches, rulestate.Rule{Alerts: alerts, Early: e.State.Rule(e.rule.Key).Early}, window)
	changes = slices.DeleteFunc(changes, func(change alertChange) bool {
		return e.lingering[string(change.labels)] != 0 || !e.decided(change.labels, window)
	})
	var confirmed []alertChange
	for _, change := range changes {
		wait, err := c.await(ctx, window, change)
		if err != nil {
			return nil, err
		}
		if wait == nil {
			confirmed = append(confirmed, change)
			continue
		}
		e.lingering[string(change.labels)] = window
		e.progress.unconfirmed = min(cmp.Or(e.progress.unconfirmed, wait.Due), wait.Due)
		e.progress.waitsAtNext = e.progress.waitsAtNext || window == e.State.Next
	}
	if err := e.readAgain(ctx, c, window, confirmed, breaches, alerts); err != nil {
		return nil, err
	}
	return c.withoutShortRecords(ctx, e.External, window, confirmed, breaches, alerts)
}

// readAgain has an alert linger if it is about to page or resolve, and a gap has been filled since its result was read.
func (e *replay) readAgain(
	ctx context.Context, c *confirmer, window int64, changes []alertChange, breaches, alerts map[string]rulestate.Alert,
) error {
	isSent := func(change alertChange) bool {
		old := alerts[string(change.labels)]
		return old.Firing() || (change.effect == present && window-cmp.Or(old.ActiveAt, window) >= e.rule.For.Milliseconds())
	}
	if !c.hasAsked() || !slices.ContainsFunc(changes, isSent) {
		return nil
	}
	vector, err := c.instant(ctx, e.rule.Expr, window)
	if err != nil {
		return err
	}
	again, err := e.breaches(ctx, vector, window)
	for _, change := range changes {
		key := string(change.labels)
		if _, was := breaches[key]; was != (again[key].Labels != nil) {
			e.lingering[key], e.progress.unconfirmed = window, c.Through+1
		}
	}
	return err
}

// ForgetWaits has AllWait go by the next pass alone.
func (p *EarlyProgress) ForgetWaits() {
	for _, r := range p.rules {
		r.waitsAtNext = false
	}
}

// AllWait reports whether each of a lane's rules has been found to wait for confirmation in its next window.
func (p *EarlyProgress) AllWait(g *Group, state *rulestate.Group) bool {
	return !slices.ContainsFunc(g.Rules, func(r *Rule) bool {
		return r.In(state.Members) && (p.rules[r.Key] == nil || !p.rules[r.Key].waitsAtNext)
	})
}
