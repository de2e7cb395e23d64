package rules

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

// This file writes an alert's expression with recorders in the place of its short records. Each becomes a subquery whose
// steps are the recorder's own windows, so the result is what the alert's would be had no point been late.

const (
	// longestRecomputed bounds a range of records that is made again. A few short points hardly move a longer one, but
	// for its least and its greatest value. Those are made again for up to mostRecomputed windows.
	longestRecomputed = time.Hour
	mostRecomputed    = 3000
	// maxRecomputed bounds the recorders that are looked at for one alert.
	maxRecomputed = 32
)

// A recomputation is for the changes of a rule's alerts that have one effect.
type recomputation struct {
	*confirmer
	effect effect
	// ahead is how much later the confirmer's last window is.
	ahead int64
	used  int
	// path has the recorders that are being replaced. One that reads itself reads its records.
	path []rulestate.RuleKey
}

// A reading is a rule or one of its selectors, and the first and last times for which that is evaluated.
type reading struct {
	rule        *Rule
	group       uint64
	first, last int64
	// offset is the sum of those between it and the alert.
	offset time.Duration
}

func (r reading) back(offset, length time.Duration) reading {
	r.first, r.last, r.offset = r.first-(offset+length).Milliseconds(), r.last-offset.Milliseconds(), r.offset+offset
	return r
}

// of returns a rule's expression, and whether any recorder has been put into it.
func (m *recomputation) of(ctx context.Context, in reading) (_ string, readsShort bool, _ error) {
	text := in.rule.plainExpr() // Only the parser's own text has exact positions.
	expr, err := query.Parse(text)
	if err != nil {
		return "", false, fault{err}
	}
	m.path = append(m.path, in.rule.Key)
	defer func() { m.path = m.path[:len(m.path)-1] }()
	var rewritten strings.Builder
	copied := 0
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		v, ok := n.(*parser.VectorSelector)
		if !ok || choosesInfoLabels(v, path) {
			return nil
		}
		var replaced parser.Node
		var by string
		if replaced, by, err = m.inPlaceOf(ctx, v, path, in); by != "" {
			rewritten.WriteString(text[copied:replaced.PositionRange().Start] + by)
			copied = int(replaced.PositionRange().End)
		}
		return err
	})
	return rewritten.String() + text[copied:], copied > 0, err
}

// inPlaceOf returns the node that a selector's recorders replace, and the text to put there, or "".
func (m *recomputation) inPlaceOf(ctx context.Context, v *parser.VectorSelector, path []parser.Node, in reading) (parser.Node, string, error) {
	bare := *v
	bare.OriginalOffset = 0
	var replaced parser.Node = v
	var length time.Duration
	var function *parser.Call
	isPlain := readsThePresent(&bare) && v.OriginalOffset >= 0
	for _, outer := range path {
		switch n := outer.(type) {
		case *parser.SubqueryExpr:
			isPlain = isPlain && n.Timestamp == nil && n.StartOrEnd == 0 && n.RangeExpr == nil && n.OriginalOffsetExpr == nil && n.OriginalOffset >= 0
			in, function = in.back(n.OriginalOffset, n.Range), nil
		case *parser.MatrixSelector:
			isPlain, replaced, length = isPlain && n.RangeExpr == nil, n, n.Range
		case *parser.Call:
			function = n
		case *parser.ParenExpr:
		default:
			function = nil
		}
	}
	in = in.back(v.OriginalOffset, length)
	isExtreme := function != nil && (function.Func.Name == "min_over_time" || function.Func.Name == "max_over_time")
	if !isPlain || (length > longestRecomputed && !isExtreme) || !m.mayReplace(in.offset) {
		return nil, "", nil
	}
	by, err := m.seriesOf(ctx, &bare, in, v.OriginalOffset, length)
	if by != "" && function != nil && strings.HasPrefix(function.Func.Name, "absent") { // Its labels come from the selector.
		return function, fmt.Sprintf("(%s and on () %s(%s))", function, function.Func.Name, by), err
	}
	return replaced, by, err
}

// mayReplace reports whether to look at the records that are read with an offset. Old records may outlast some of their points,
// and then cannot be made again. So those are replaced only if lacking points would bring the change about, and not undo it.
func (m *recomputation) mayReplace(offset time.Duration) bool {
	return offset <= longestRecomputed || slices.ContainsFunc(m.Dependences.of(m.rule, m.effect), func(d dependence) bool {
		return d.throughRecords && d.offset == offset
	})
}

// recordersOf returns the groups that record what a selector reads, or none if not all can be evaluated again.
func (m *recomputation) recordersOf(v *parser.VectorSelector) (all []recorderGroup) {
	read, d := readsOf(v)[0], m.Dependences
	for _, id := range d.Graph.Recorders(read.selector().name) {
		if m.groups[id] == nil {
			m.groups[id] = d.Group(id)
		}
		g := m.groups[id]
		if g == nil || g.Interval > lookback {
			return nil
		}
		rules := g.RecordersOf(read.selector().name)
		// A deleted group is still listed while the tenant is held.
		if d.IsDeleted(id) || !slices.ContainsFunc(rules, func(r *Rule) bool { return r.MayBeSeenBy(read) }) {
			continue
		}
		isUnfit := func(r *Rule) bool { return slices.Contains(m.path, r.Key) || !r.canStandIn() || r.analysis.opaque }
		if m.used += len(rules); m.used > maxRecomputed || slices.ContainsFunc(rules, isUnfit) {
			return nil
		}
		// The first window after a change may follow a seam.
		all = append(all, recorderGroup{g, id, rules, g.WindowFrom(id, d.PlainSince(id)) + g.Interval.Milliseconds()})
	}
	return all
}

// seriesOf returns what takes the place of a selector with an offset and a range, or "" if it reads no short record. Series of
// that name which no recorder gives are read as they are, and so are the records from before an edit.
func (m *recomputation) seriesOf(ctx context.Context, v *parser.VectorSelector, in reading, offset, length time.Duration) (string, error) {
	groups := m.recordersOf(v)
	var parts []string
	var quickest recorderGroup
	stored, isShort := v.String(), false
	for _, g := range groups {
		var lag int64
		if g.id == in.group && !g.comesBefore(in.rule) && offset == 0 {
			lag = 1 // The reader sees the window before, unless it is tried again after the recorder has written.
		}
		written := m.written
		if lag != 0 || (g.id != in.group && m.Dependences.Graph.InSameCycle(g.id, in.group)) {
			written = min(written, in.last-1)
		}
		found, err := m.recorded(ctx, g, reading{group: g.id, first: g.lastWindow(in.first - lag), last: g.lastWindow(in.last), offset: in.offset}, written)
		if err != nil {
			return "", err
		}
		isShort = isShort || found.isShort
		if found.hasSurplus {
			stored += " unless " + g.ownOf(v, found.first, found.last)
		}
		if length > 0 {
			lag = 0
		}
		parts = append(parts, fmt.Sprintf("last_over_time(%s)", g.inWindows(found.text, g.Interval.Milliseconds(), lag)))
		if quickest.Group == nil || g.Interval < quickest.Interval {
			quickest = g
		}
	}
	if !isShort {
		return "", nil
	}
	series := fmt.Sprintf("(%s or (%s))", matching("("+strings.Join(parts, " or ")+")", v.LabelMatchers), stored)
	if length == 0 {
		return "(" + delayed(series, offset.Milliseconds()) + ")", nil
	}
	if quickest.id == in.group && !quickest.comesBefore(in.rule) && offset == 0 {
		offset, length = time.Millisecond, length-time.Millisecond
	}
	return quickest.inWindows(series, length.Milliseconds(), offset.Milliseconds()), nil
}

// A remade is a group's rules of one metric as an expression, which has a result only from a first window to a last.
type remade struct {
	first, last         int64
	text                string
	isShort, hasSurplus bool
}

// recorded looks at a group's records in some of its windows. It may have yet to write those after a time.
func (m *recomputation) recorded(ctx context.Context, g recorderGroup, windows reading, written int64) (found remade, _ error) {
	windows.first = max(windows.first, g.from, windows.last-mostRecomputed*g.Interval.Milliseconds())
	var parts []string
	for _, windows.rule = range g.rules {
		text := windows.rule.plainExpr()
		if windows.first <= windows.last {
			var readsShort bool
			var err error
			if text, readsShort, err = m.of(ctx, windows); err != nil {
				return found, err
			}
			found.isShort = found.isShort || readsShort
		}
		parts = append(parts, windows.rule.asRecorded(text))
	}
	if !found.isShort { // Any other window may have lost points since, and then its records are the better.
		first, last := m.suspectIn(g.rules[0].Name, windows.first, windows.last)
		for _, r := range g.rules {
			first = max(first, m.deletedThrough(r, nil)+1)
		}
		windows.first, windows.last = g.WindowFrom(g.id, first), g.lastWindow(last)
	}
	found.first, found.last = windows.first, windows.last
	found.text = fmt.Sprintf("(%s) and on () vector(time()) > %.4f < %.4f",
		strings.Join(parts, " or "), (float64(found.first)-0.5)/1000, (float64(found.last)+0.5)/1000)
	if windows.first > windows.last {
		return found, nil
	}
	a, err := m.audit(ctx, g, windows.first, windows.last, m.ahead)
	upTo := func(list []int64, last int64) bool {
		return slices.ContainsFunc(list, func(window int64) bool { return windows.first <= window && window <= min(last, windows.last) })
	}
	// If its input is short, the rule may have given a series that it should not have.
	found.hasSurplus = found.isShort || upTo(a.surplus, windows.last)
	found.isShort = found.hasSurplus || upTo(a.wrong, windows.last) || (!m.Dependences.MaySkip && upTo(a.missing, written))
	return found, err
}

// comesBefore reports whether the recorders come before another rule of their group.
func (g recorderGroup) comesBefore(r *Rule) bool {
	i := slices.IndexFunc(g.Rules, func(other *Rule) bool { return other.Key == r.Key })
	return i < 0 || slices.Index(g.Rules, g.rules[0]) < i
}

// ownOf returns an expression for those series of a selector whose last point is in one of the group's windows from a first to a last.
func (g recorderGroup) ownOf(v *parser.VectorSelector, first, last int64) string {
	return fmt.Sprintf("((round(timestamp(%s) * 1000) >= %d <= %d) %% %d == %d)", v, first, last, g.Interval.Milliseconds(), g.WindowFrom(g.id, 0))
}

// inWindows returns a subquery for an expression's results in the group's windows, within a range that ends at an offset.
// Steps are multiples of their length, so each is evaluated as of the window before it.
func (g recorderGroup) inWindows(text string, length, offset int64) string {
	interval := g.Interval.Milliseconds()
	delay := (interval - g.WindowFrom(g.id, 0)) % interval
	subquery := fmt.Sprintf("(%s)[%dms:%dms]", delayed(text, delay), length, interval)
	if offset != delay {
		subquery += fmt.Sprintf(" offset %dms", offset-delay)
	}
	return subquery
}

// delayed returns an expression that gives what another did some milliseconds earlier.
func delayed(text string, by int64) string {
	expr, err := query.Parse(text)
	if err != nil || by == 0 {
		return text
	}
	var delay func(parser.Node)
	delay = func(node parser.Node) {
		switch n := node.(type) {
		case *parser.VectorSelector:
			if n.Timestamp == nil {
				n.OriginalOffset += time.Duration(by) * time.Millisecond
			}
		case *parser.SubqueryExpr:
			if n.Timestamp == nil {
				n.OriginalOffset += time.Duration(by) * time.Millisecond
			}
		case *parser.Call:
			if n.Func.Name == "time" {
				earlier := &parser.BinaryExpr{Op: parser.SUB, LHS: new(*n), RHS: &parser.NumberLiteral{Val: float64(by) / 1000}}
				n.Func, n.Args = parser.Functions["scalar"], parser.Expressions{&parser.Call{Func: parser.Functions["vector"], Args: parser.Expressions{earlier}}}
				return
			}
			for _, arg := range n.Args {
				delay(arg)
			}
		default:
			for child := range parser.ChildrenIter(node) {
				delay(child)
			}
		}
	}
	delay(expr)
	return expr.String()
}
