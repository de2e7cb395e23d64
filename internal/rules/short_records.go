package rules

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// A recording rule does not wait for confirmation, and its points stay. So if a gap in its input is filled, an alert
// that has waited for that gap would still read records that are short. In the windows that can read such records, an
// alert therefore changes only if it also does with the recorders' expressions in place of their series.

const (
	// longestRecomputed bounds a range of recorded points that is made again. A few short points hardly move a longer one.
	longestRecomputed = time.Hour
	// maxRecomputed bounds the recorders that take the place of their series for one alert.
	maxRecomputed = 32
)

// ShortRecords has, for each of a group's rules, the last window that may read records which were made during a gap.
// It is only in memory, and a gap that has been filled leaves no trace. So any record from before a takeover may be short.
type ShortRecords struct {
	mu    sync.Mutex
	until map[rulestate.RuleKey]int64
	// ledSince identifies the leadership under which gaps are being noted, and unwatched is the last time before it.
	ledSince  time.Duration
	unwatched int64
}

// Lead is called before a leader judges the group's alerts. now gives the cluster's time, or 0 while that is not known.
func (s *ShortRecords) Lead(since time.Duration, now func() int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unwatched == 0 || s.ledSince != since {
		s.ledSince, s.unwatched = since, now()
	}
}

func (s *ShortRecords) note(rule rulestate.RuleKey, until int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[rulestate.RuleKey]int64{}
	}
	s.until[rule] = max(s.until[rule], until)
}

func (s *ShortRecords) bounds(rule rulestate.RuleKey) (until, unwatched int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.until[rule], s.unwatched
}

// mayReadShortRecords reports whether the rule may read, in a window, records that were made during a gap.
func (c *confirmer) mayReadShortRecords(window int64) bool {
	until, unwatched := c.ShortRecords.bounds(c.rule.Key)
	if window <= until {
		return true
	}
	readsUnwatched := func(d dependence) bool {
		return d.throughRecords && window <= unwatched+min(d.length, longestRecomputed).Milliseconds()
	}
	return window <= unwatched+longestRecomputed.Milliseconds() &&
		slices.ContainsFunc(slices.Concat(c.Dependences.of(c.rule, present), c.Dependences.of(c.rule, absent)), readsUnwatched)
}

// withoutShortRecords returns the breaches with those changes undone that only short records bring about. A rule that
// cannot be made again goes by its records.
func (c *confirmer) withoutShortRecords(
	ctx context.Context, external External, window int64, changes []alertChange, breaches, before map[string]rulestate.Alert,
) (map[string]rulestate.Alert, error) {
	if len(changes) == 0 || !c.mayReadShortRecords(window) {
		return breaches, nil
	}
	m := &recomputation{Dependences: c.Dependences, earliest: window, oldestRecord: math.MaxInt64}
	expr, err := query.Prepare(m.of(c.rule, window))
	// A result that is only close could miss a short breach. That is risked only after a gap that was seen.
	until, unwatched := c.ShortRecords.bounds(c.rule.Key)
	if err != nil || (window > until && (m.approximate || m.oldestRecord > unwatched)) {
		return breaches, nil
	}
	vector, err := c.instant(ctx, expr, window)
	var whole map[string]rulestate.Alert
	if err == nil {
		whole, err = c.rule.breaches(ctx, vector, &expander{store: c.store, external: external, at: window})
	}
	if isFault(err) || Owe.owes(err, true) {
		return breaches, nil
	} else if err != nil {
		return nil, err
	}
	if breaches == nil {
		breaches = map[string]rulestate.Alert{}
	}
	for _, change := range changes {
		key := string(change.labels)
		a, isInBreach := whole[key]
		if change.effect == present && !isInBreach {
			delete(breaches, key)
		} else if _, known := before[key]; change.effect == absent && isInBreach && known {
			breaches[key] = a
		}
	}
	return breaches, nil
}

// A recomputation puts the expressions of recorders in place of the selectors that read them.
type recomputation struct {
	*Dependences
	used int
	// earliest is the first time for which the expression that is being written is evaluated.
	earliest int64
	// path has the recorders that are being replaced. One that reads itself reads its records.
	path []rulestate.RuleKey
	// approximate says that a recorder is evaluated at the steps of a subquery, and not in its own windows.
	approximate bool
	// oldestRecord is the first of those windows.
	oldestRecord int64
}

// of returns a rule's expression for a window. A window of 0 stands for the steps of a subquery.
func (m *recomputation) of(r *Rule, window int64) string {
	text := r.plainExpr() // Only the parser's own text has exact positions.
	expr, err := query.Parse(text)
	if err != nil {
		return text
	}
	m.path = append(m.path, r.Key)
	defer func() { m.path = m.path[:len(m.path)-1] }()
	var rewritten strings.Builder
	copied := 0
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		if v, ok := n.(*parser.VectorSelector); ok && readsThePresent(v) && !choosesInfoLabels(v, path) {
			if replaced, by := m.inPlaceOf(v, path, window); by != "" {
				rewritten.WriteString(text[copied:replaced.PositionRange().Start] + by)
				copied = int(replaced.PositionRange().End)
			}
		}
		return nil
	})
	return rewritten.String() + text[copied:]
}

// inPlaceOf returns the node that a selector's recorders replace, and the text to put there, or "".
func (m *recomputation) inPlaceOf(v *parser.VectorSelector, path []parser.Node, window int64) (replaced parser.Node, by string) {
	var length time.Duration
	replaced = v
	defer func(earliest int64) { m.earliest = earliest }(m.earliest)
	for _, outer := range path {
		switch n := outer.(type) {
		case *parser.SubqueryExpr:
			window, m.earliest = 0, m.earliest-(n.Range+n.OriginalOffset).Milliseconds()
		case *parser.MatrixSelector:
			if n.RangeExpr != nil || n.Range > longestRecomputed {
				return nil, ""
			}
			replaced, length, window, m.earliest = n, n.Range, 0, m.earliest-n.Range.Milliseconds()
		}
	}
	series, interval := m.seriesOf(v, window)
	if series == "" {
		return nil, ""
	}
	if by = "(" + series + ")"; length > 0 {
		by += fmt.Sprintf("[%dms:%dms]", length.Milliseconds(), interval.Milliseconds())
	}
	for _, outer := range slices.Backward(path) {
		if call, ok := outer.(*parser.Call); ok && strings.HasPrefix(call.Func.Name, "absent") { // Its labels come from the selector.
			return call, fmt.Sprintf("(%s and on () %s(%s))", call, call.Func.Name, by)
		} else if _, ok := outer.(*parser.ParenExpr); !ok && outer != replaced {
			break
		}
	}
	return replaced, by
}

// seriesOf returns an expression for the recorded series that a selector reads in a window, or "". Each recorder is
// evaluated in its own last window by then, so it gives what it has stored unless points have come since. That
// holds only if its group has not been edited since. Series of that name which no recorder gives are read as they are.
func (m *recomputation) seriesOf(v *parser.VectorSelector, window int64) (_ string, shortest time.Duration) {
	read := readsOf(v)[0]
	var parts []string
	shortest = lookback
	earliest := m.earliest
	for _, id := range m.Graph.Recorders(read.selector().name) {
		g := m.Group(id)
		if g == nil {
			return "", 0
		}
		if m.earliest = earliest - g.Interval.Milliseconds(); m.ChangedAt(id) >= m.earliest {
			return "", 0
		}
		if m.IsDeleted(id) { // It is still listed while the tenant is held.
			continue
		}
		for _, r := range g.Rules {
			if !r.Recording || !r.MayBeSeenBy(read) {
				continue
			}
			if m.used++; m.used > maxRecomputed || slices.Contains(m.path, r.Key) || !r.canStandIn() || g.Interval > lookback {
				return "", 0
			}
			shortest = min(shortest, g.Interval)
			if window == 0 {
				m.approximate = true
				parts = append(parts, r.asRecorded(m.of(r, 0)))
				continue
			}
			own := g.WindowFrom(id, window+1) - g.Interval.Milliseconds()
			m.oldestRecord = min(m.oldestRecord, own)
			// This subquery has one step, at that very window.
			part := fmt.Sprintf("last_over_time(%s[1ms:1ms] offset %dms)", r.asRecorded(m.of(r, own)), window-own)
			parts = append(parts, part)
		}
	}
	if len(parts) == 0 {
		return "", 0
	}
	return matching(strings.Join(parts, " or "), v.LabelMatchers) + " or " + v.String(), shortest
}
