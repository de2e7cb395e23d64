package rules

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A recording rule waits for young gaps, but not for ever, and its records stay. So those that were made during a longer gap
// are *short* once that is filled.
//
// The invariant: a short record starts and ends no alert. When an alert would change that reads records of a time which late writes
// have reached, their recorders are evaluated again in those windows. If that gives the records, the change stands. Otherwise
// it stands only if it also happens with the recorders in their place: see recompute.go.

// auditSamples is about how many records an audit holds at once.
const auditSamples = 20_000

// roundingError is how far apart two evaluations of the same points may be, for sums that are taken in another order.
const roundingError = 1e-9

// A recorderGroup is the rules by which a group records one metric.
type recorderGroup struct {
	*Group
	id    uint64
	rules []*Rule
	// from is the first window that is known to have been recorded by these rules, as a plain evaluation would be.
	from int64
}

// lastWindow returns the group's last window up to a time.
func (g recorderGroup) lastWindow(at int64) int64 {
	return g.WindowFrom(g.id, at+1) - g.Interval.Milliseconds()
}

// An audit has the windows, from the first to the last, in which a group's records of a metric are short.
type audit struct {
	first, last int64
	// wrong has those in which a record has another value, and missing those in which one is lacking. In those of
	// surplus there is a record that the rules no longer give.
	wrong, missing, surplus []int64
}

type auditKey struct {
	group  uint64
	metric string
}

// audit compares the records from one window to another with what their rules give now. An early pass asks for one
// window after another, so it reads as far ahead as that will come.
func (c *confirmer) audit(ctx context.Context, g recorderGroup, first, last, ahead int64) (audit, error) {
	key := auditKey{g.id, g.rules[0].Name}
	if a, known := c.audits[key]; known && a.first <= first && last <= a.last {
		return a, nil
	}
	a := audit{first: first, last: g.lastWindow(last + ahead)}
	expr, err := query.Prepare(fmt.Sprintf("last_over_time({%s=%q}[1ms])", model.MetricName, key.metric))
	if err != nil {
		return a, fault{err}
	}
	interval := g.Interval.Milliseconds()
	for from, windows := first, int64(1); from <= a.last; {
		piece := span{first: from, last: min(from+(windows-1)*interval, a.last)}
		stored, err := c.valuesIn(ctx, g, piece, &Rule{Name: key.metric, Expr: expr})
		if err != nil {
			return a, err
		}
		given, err := c.valuesIn(ctx, g, piece, g.rules...)
		if err != nil {
			return a, err
		}
		series := 1
		for i := range stored {
			if series = max(series, len(stored[i]), len(given[i])); stored[i] != nil && given[i] != nil {
				a.compare(from+int64(i)*interval, stored[i], given[i])
			}
		}
		from, windows = piece.last+interval, min(int64(auditSamples/series)+1, 16*windows)
	}
	c.audits[key] = a
	return a, nil
}

// suspectIn returns the first and the last time of a span at which a metric's records may be short. The last is before the first if there is none.
func (c Confirmation) suspectIn(metric string, from, to int64) (first, last int64) {
	first, last = to+1, from-1
	for _, s := range c.Suspects {
		if (s.Metric == "" || s.Metric == metric) && s.From <= to && from <= s.To {
			first, last = min(first, max(s.From, from)), max(last, min(s.To, to))
		}
	}
	return first, last
}

// recordValues has a number for each series of one window. It is nil for a pause, which is not stored.
type recordValues map[string]*float64

func (a *audit) compare(window int64, stored, given recordValues) {
	var wrong, missing bool
	for series, now := range given {
		then, isStored := stored[series]
		missing = missing || (now != nil && !isStored)
		wrong = wrong || (now != nil && then != nil && valuesDiffer(*now, *then))
		delete(stored, series)
	}
	if wrong {
		a.wrong = append(a.wrong, window)
	}
	if missing {
		a.missing = append(a.missing, window)
	}
	if len(stored) > 0 {
		a.surplus = append(a.surplus, window)
	}
}

func valuesDiffer(a, b float64) bool {
	return math.IsNaN(a) != math.IsNaN(b) || (a != b && math.Abs(a-b) >= roundingError*min(math.Abs(a), math.Abs(b)))
}

// valuesIn returns what some rules would record in each window of a span. It is nil for one in which any fails.
func (c *confirmer) valuesIn(ctx context.Context, g recorderGroup, a span, rules ...*Rule) ([]recordValues, error) {
	interval := g.Interval.Milliseconds()
	all := make([]recordValues, (a.last-a.first)/interval+1)
	for i := range all {
		all[i] = recordValues{}
	}
	for _, r := range slices.Backward(rules) { // Of two values for one series, the first stays.
		matrix, _, err := c.store.QueryRange(ctx, RangeQuery{
			Expr: r.Expr, First: a.first, Last: a.last, Step: interval, Outlook: c.outlook, Confirms: c.rule.Name,
		})
		if err != nil {
			return nil, err
		}
		for i, vector := range byWindow(matrix, a.first, a.last, interval) {
			var out output
			_, err := r.record(vector, rulestate.Rule{}, &out)
			if err != nil || all[i] == nil || (g.Limit > 0 && len(vector) > g.Limit) {
				all[i] = nil
				continue
			}
			for n, s := range vector {
				value := &s.F
				if s.H != nil {
					value = &s.H.Count
				}
				if r.Expr.IsPause(s) {
					value = nil
				}
				all[i][string(out.points[n].Labels)] = value
			}
		}
	}
	return all, nil
}

// mayReadShortRecords reports whether some records may be short, and the rule names a metric that some rule records.
func (c *confirmer) mayReadShortRecords() bool {
	return len(c.Suspects) > 0 &&
		slices.ContainsFunc(c.rule.reads, func(s selector) bool { return s.name != "" && c.Dependences.Graph.seesRecorded(s) })
}

// withoutShortRecords returns the breaches with those changes undone that only short records bring about. A rule that
// cannot be made again goes by its records.
func (c *confirmer) withoutShortRecords(
	ctx context.Context, external External, window int64, changes []alertChange, breaches, before map[string]rulestate.Alert,
) (map[string]rulestate.Alert, error) {
	if !c.mayReadShortRecords() {
		return breaches, nil
	}
	result := map[string]rulestate.Alert{}
	maps.Copy(result, breaches)
	for _, e := range []effect{present, absent} {
		if !slices.ContainsFunc(changes, func(change alertChange) bool { return change.effect == e }) {
			continue
		}
		whole, differs, err := c.breachesByRecorders(ctx, external, window, e)
		if err != nil && !isFault(err) && !Owe.owes(err, true) {
			return nil, err
		}
		for _, change := range changes {
			key := string(change.labels)
			a, isInBreach := whole[key]
			switch _, known := before[key]; {
			case err != nil || !differs || change.effect != e:
			case e == present && !isInBreach:
				delete(result, key)
			case e == absent && isInBreach && known:
				result[key] = a
			}
		}
	}
	return result, nil
}

// breachesByRecorders evaluates the rule with recorders in the place of its short records, if it reads any.
func (c *confirmer) breachesByRecorders(
	ctx context.Context, external External, window int64, e effect,
) (_ map[string]rulestate.Alert, readsShort bool, _ error) {
	m := &recomputation{confirmer: c, effect: e, ahead: c.last - window}
	text, readsShort, err := m.of(ctx, reading{rule: c.rule, group: c.group, first: window, last: window})
	if err != nil || !readsShort {
		return nil, false, err
	}
	expr, err := query.Prepare(text)
	if err != nil {
		return nil, false, fault{err}
	}
	vector, err := c.instant(ctx, expr, window)
	if err != nil {
		return nil, false, err
	}
	whole, err := c.rule.breaches(ctx, vector, &expander{store: c.store, external: external, at: window})
	return whole, true, err
}
