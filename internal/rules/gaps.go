package rules

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file finds the young gaps that can reach an output of a rule, for confirm.go. It asks the nodes about each of the
// rule's selectors, and influence.go says which of their series can reach which output.
//
// A point may fill a gap at any moment. So a result counts as checked only if it was read after the gaps were.

// longestUsualHistory bounds how far back a series' step is sought in a window in which no alert changes.
const longestUsualHistory = time.Hour

// A gapInput is a selector of a rule, and the times that it reads.
type gapInput struct {
	matchers []*labels.Matcher
	readTimes
	kept         labelFilter
	isAggregated bool
	// count is the last query by which its gaps were asked for.
	count *query.Prepared
}

// span returns the first and the last time at which a missing point would change some windows.
func (in *gapInput) span(windows watermark.Span) watermark.Span {
	read := watermark.Span{From: in.RangesFrom(windows.From), To: windows.To + in.ahead.Milliseconds()}
	if in.fixed != 0 {
		read.To = in.fixed
	}
	return read
}

// shown is for how long after its last point the selector shows a series.
func (in *gapInput) shown() time.Duration {
	if length := in.reach + in.ahead; length > 0 {
		return length
	}
	return lookback
}

// Selectors keeps what confirmation needs of a lane's rules, which would otherwise be parsed in each window. The zero value is empty.
type Selectors struct{ known map[*Rule]*ruleSelectors }

type ruleSelectors struct {
	inputs           []*gapInput
	areBreachesFinal bool
}

func (s *Selectors) of(r *Rule) *ruleSelectors {
	if found := s.known[r]; found != nil {
		return found
	}
	found := &ruleSelectors{areBreachesFinal: !r.Recording && r.breachesAreFinal()}
	for _, read := range r.Reads() {
		if name := read.selector().name; name == alertsMetric || name == forStateMetric {
			continue
		}
		in := &gapInput{matchers: read.Matchers, readTimes: read.readTimes}
		in.kept, in.isAggregated = r.influenceOf(read)
		found.inputs = append(found.inputs, in)
	}
	if s.known == nil {
		s.known = map[*Rule]*ruleSelectors{}
	}
	s.known[r] = found
	return found
}

// influenceOf returns the labels that one of the rule's selectors passes on to its outputs, and whether it aggregates that.
func (r *Rule) influenceOf(read Read) (kept labelFilter, isAggregated bool) {
	i := slices.IndexFunc(r.analysis.influences, func(in influence) bool { return in.position == read.position })
	if i < 0 || r.analysis.opaque {
		return everywhere().kept, false
	}
	return r.analysis.influences[i].kept, r.analysis.influences[i].exposure == aggregated
}

// A gapQuestion asks for the gaps that are due in a span, of the series that a query selects.
type gapQuestion struct {
	selector string
	due      watermark.Span
	history  int64
}

func (q gapQuestion) outlook() *watermark.Outlook { return watermark.AskForOverdue(q.due, q.history) }

// A gapFinding has the series with young gaps. Those of sources that are cut off are Awaited.
type gapFinding struct {
	series []query.LaggingSeries
	// isUnknown says that the query was over a limit, or could not read all that it needs.
	isUnknown bool
	// number counts the answers that came before it.
	number int
	// selector is the question's. steps has those of its jobs, once borrowedStep has needed them.
	selector string
	steps    map[string]int64
}

// gapFindings are shared by the rules of one Batch.
type gapFindings map[gapQuestion]*gapFinding

func (a gapFindings) count() int { return len(a) }

// A confirmer finds the gaps of one rule, in windows up to a last one.
type confirmer struct {
	Confirmation
	store Store
	batch *Batch
	rule  *Rule
	group uint64
	// interval and ahead are the group's.
	interval, ahead time.Duration
	last            int64
	// isThorough has a series' step sought in the whole of the selector's range, however long.
	isThorough bool
	// narrow are labels that all the alerts have. A selector is asked only for the series that agree with them.
	narrow model.Labels
	found  map[*gapInput]*gapIndex
	// asked is one more than the highest number of an answer that it has gone by.
	asked int

	// written is the time up to which recorders have written all that the rule reads.
	written int64
	audits  map[auditKey]audit
	groups  map[uint64]*Group
	// outlook is that of an early pass, or nil.
	outlook *watermark.Outlook
}

func (c Confirmation) confirmer(store Store, batch *Batch, g *Group, group uint64, r *Rule, last int64) *confirmer {
	if c.Selectors == nil {
		c.Selectors = &Selectors{}
	}
	return &confirmer{
		Confirmation: c, store: store, batch: batch, rule: r, group: group, interval: g.Interval, ahead: g.Ahead, last: last,
		written: math.MaxInt64, audits: map[auditKey]audit{}, groups: map[uint64]*Group{},
	}
}

// mayWait allows for the rules that read beyond their window.
func (c *confirmer) mayWait(window int64) bool {
	return c.Confirmation.mayWait(window + c.ahead.Milliseconds())
}

func (c *confirmer) selectors() *ruleSelectors { return c.Selectors.of(c.rule) }

// hasAskedSince reports whether it has gone by an answer that is newer than a result, given how many the batch had when that was read.
func (c *confirmer) hasAskedSince(answers int) bool { return c.asked > answers }

// narrowTo has the next questions leave out the series that can reach none of some alerts.
func (c *confirmer) narrowTo(alerts []model.Labels) {
	c.narrow, c.found = nil, nil
	if len(alerts) == 0 {
		return
	}
	for name, value := range alerts[0].All() {
		if !slices.ContainsFunc(alerts, func(ls model.Labels) bool { return string(ls.Get(string(name))) != string(value) }) {
			c.narrow = model.AppendLabel(c.narrow, name, value)
		}
	}
}

// await returns the youngest of the gaps that can reach an output in some windows, or nil.
func (c *confirmer) await(ctx context.Context, windows watermark.Span, output model.Labels) (*Unconfirmed, error) {
	return c.youngest(ctx, windows, func(x *gapIndex) []query.LaggingSeries { return x.reaching(output) })
}

// awaitAny is await for all outputs that the rule has or could have.
func (c *confirmer) awaitAny(ctx context.Context, windows watermark.Span) (*Unconfirmed, error) {
	return c.youngest(ctx, windows, func(x *gapIndex) []query.LaggingSeries { return x.series })
}

func (c *confirmer) youngest(ctx context.Context, windows watermark.Span, among func(*gapIndex) []query.LaggingSeries) (wait *Unconfirmed, _ error) {
	if !c.mayWait(windows.To) {
		return nil, nil
	}
	note := func(missed int64, s query.LaggingSeries) {
		due := missed
		if s.Awaited {
			due += c.Through - c.cutOffThrough
		}
		if missed > c.throughFor(s.Awaited) && (wait == nil || due > wait.Due) {
			wait = &Unconfirmed{Due: due, missed: missed, rule: c.rule.Name, series: s.Labels}
		}
	}
	for _, in := range c.selectors().inputs {
		read := in.span(windows)
		if read.To <= c.throughFor(true) {
			continue
		}
		found, err := c.gapsOf(ctx, in)
		if err != nil {
			return nil, err
		}
		if found.isUnknown { // Any point may be missing, up to the last that the window reads.
			note(read.To, query.LaggingSeries{Awaited: true})
		}
		for _, s := range among(found) {
			for _, g := range s.Gaps {
				var step int64
				if g.FollowsOnlyPoint() && g.Unsure && in.isAggregated && g.After < read.To && g.After+commonStep.Milliseconds() > c.throughFor(s.Awaited) {
					if step, err = c.borrowedStep(ctx, found.gapFinding, s.Labels); err != nil {
						return nil, err
					}
				}
				if missed, reaches := c.missedIn(read, in, g, step); reaches {
					note(missed, s)
				}
			}
		}
	}
	return wait, nil
}

// mostJitter bounds how much earlier than its step says a regular series' point is taken to be missing. It is well within
// the lateness, so the point of a punctual series has come by the time that such a window is evaluated.
func (c Confirmation) mostJitter() int64 { return c.Lateness / 3 }

// missedIn reports whether a gap may lack a point in the times that an input reads, and the time from which it ages. The step is
// borrowedStep's, or 0.
func (c *confirmer) missedIn(read watermark.Span, in *gapInput, g watermark.Gap, step int64) (missed int64, reaches bool) {
	first := g.Due - min((g.Due-g.After)/5, c.mostJitter())
	switch {
	case g.FollowsOnlyPoint() && !g.Unsure:
		return 0, false // It is listed as unsure too.
	case g.FollowsOnlyPoint() && in.isAggregated:
		first = g.After + cmp.Or(step, max(c.interval, commonStep).Milliseconds())
		g.Due = first
	case g.FollowsOnlyPoint(): // The first window that sees a new series goes by the point that it has.
		first = g.After + c.interval.Milliseconds()
	case g.Unsure:
		first = g.After + 1
	}
	if missed = g.Due; g.Unsure {
		missed = min(g.Due, g.After+in.shown().Milliseconds(), read.To)
	}
	return missed, first <= read.To && g.Until >= read.From
}

// A gapIndex finds the series of an answer by the labels that an input passes on to its outputs.
type gapIndex struct {
	*gapFinding
	kept labelFilter
	// byNames has them by those of the labels that they have, and then by the values. A series may get others from its host's tags.
	byNames map[string]map[string][]query.LaggingSeries
	filters map[string]labelFilter
}

func (x *gapIndex) reaching(output model.Labels) (series []query.LaggingSeries) {
	if x.byNames == nil && len(x.series) > 0 {
		x.byNames, x.filters = map[string]map[string][]query.LaggingSeries{}, map[string]labelFilter{}
		for _, s := range x.series {
			x.add(s)
		}
	}
	for _, names := range slices.Sorted(maps.Keys(x.filters)) {
		series = append(series, x.byNames[names][x.filters[names].project(output)]...)
	}
	return series
}

func (x *gapIndex) add(s query.LaggingSeries) {
	filter := x.kept
	if filter.only {
		filter.names = slices.DeleteFunc(slices.Clone(filter.names), func(name string) bool { return len(s.Labels.Get(name)) == 0 })
	}
	names, values := strings.Join(filter.names, ","), filter.project(s.Labels)
	if x.byNames[names] == nil {
		x.byNames[names], x.filters[names] = map[string][]query.LaggingSeries{}, filter
	}
	x.byNames[names][values] = append(x.byNames[names][values], s)
}

// questionOf returns the question for an input's gaps, and its query. That is nil if the text is beyond a limit.
func (c *confirmer) questionOf(in *gapInput) (gapQuestion, *query.Prepared) {
	var matchers []string
	for _, m := range in.matchers {
		matchers = append(matchers, m.String())
	}
	for name, value := range c.narrow.All() {
		if in.kept.has(string(name)) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, string(name), string(value)).String())
		}
	}
	history := max(in.shown(), lookback)
	if !c.isThorough {
		history = min(history, longestUsualHistory)
	}
	q := gapQuestion{
		selector: "{" + strings.Join(matchers, ",") + "}", history: history.Milliseconds(),
		due: watermark.Span{From: c.Through + 1, To: c.last + c.ahead.Milliseconds() + c.mostJitter()},
	}
	if text := "count(" + q.selector + ")"; in.count == nil || in.count.String() != text {
		in.count, _ = query.Prepare(text) // The gaps are then unknown.
	}
	return q, in.count
}

// gapsOf asks the store, unless the batch has the answer.
func (c *confirmer) gapsOf(ctx context.Context, in *gapInput) (*gapIndex, error) {
	if found := c.found[in]; found != nil {
		return found, nil
	}
	q, expr := c.questionOf(in)
	answer := c.batch.gaps[q]
	if answer == nil {
		series, err := c.ask(ctx, q, expr)
		if err != nil && !isFault(err) && !errors.Is(err, ErrUnreadable) {
			return nil, err
		}
		answer = c.batch.keepGaps(q, series, err != nil)
	}
	if c.found == nil {
		c.found = map[*gapInput]*gapIndex{}
	}
	c.found[in], c.asked = &gapIndex{gapFinding: answer, kept: in.kept}, max(c.asked, answer.number+1)
	return c.found[in], nil
}

// ask asks apart for the series of sources that are cut off, since their gaps have not aged.
func (c *confirmer) ask(ctx context.Context, q gapQuestion, expr *query.Prepared) ([]query.LaggingSeries, error) {
	if expr == nil {
		return nil, faultf("the selector is too long")
	}
	request := RangeQuery{Expr: expr, First: c.last, Last: c.last, Step: 1, Outlook: q.outlook(), Confirms: c.rule.Name}
	_, found, err := c.store.QueryRange(ctx, request)
	if found = joinParts(found); err != nil || len(c.cutOff) == 0 {
		return found, err
	}
	q.due.From = c.cutOffThrough + 1
	request.Outlook = q.outlook().OnlyOf(c.cutOff)
	_, cutOff, err := c.store.QueryRange(ctx, request)
	for _, s := range joinParts(cutOff) {
		s.Awaited = true
		found = append(found, s)
	}
	return found, err
}

// joinParts lists each series once, in the order of their labels, and only if it has a gap.
func joinParts(parts []query.LaggingSeries) (whole []query.LaggingSeries) {
	byLabels := map[string][]watermark.Gap{}
	for _, s := range parts {
		byLabels[string(s.Labels)] = append(byLabels[string(s.Labels)], s.Gaps...)
	}
	for _, ls := range slices.Sorted(maps.Keys(byLabels)) {
		if gaps := watermark.JoinParts(byLabels[ls]); len(gaps) > 0 {
			whole = append(whole, query.LaggingSeries{Labels: model.Labels(ls), Gaps: gaps})
		}
	}
	return whole
}

func (b *Batch) keepGaps(q gapQuestion, series []query.LaggingSeries, isUnknown bool) *gapFinding {
	if b.gaps == nil {
		b.gaps = gapFindings{}
	}
	b.gaps[q] = &gapFinding{series: series, isUnknown: isUnknown, number: len(b.gaps), selector: q.selector}
	return b.gaps[q]
}

// askTogether has a batch answer the questions that some of its rules are going to ask, with as few queries as may be.
// A rule asks again for whatever fails here, and meets the error then.
func askTogether(ctx context.Context, askers []*confirmer) {
	type asking struct {
		*confirmer
		input    *gapInput
		question gapQuestion
	}
	var all []asking
	listed := map[gapQuestion]bool{}
	for _, c := range askers {
		for _, in := range c.selectors().inputs {
			q, expr := c.questionOf(in)
			isRead := in.span(watermark.Span{To: c.last}).To > c.throughFor(true)
			if isRead && expr != nil && !listed[q] && c.batch.gaps[q] == nil {
				all, listed[q] = append(all, asking{c, in, q}), true
			}
		}
	}
	for i, first := range all {
		var requests []query.Request
		var asked []gapQuestion
		for _, a := range all[i:] {
			if q := a.question; listed[q] && q.due == first.question.due && q.history == first.question.history {
				at := time.UnixMilli(a.last)
				requests, asked = append(requests, query.Request{Expr: a.input.count, Start: at, End: at, Step: time.Millisecond}), append(asked, q)
				listed[q] = false
			}
		}
		if len(requests) > 1 && len(first.cutOff) == 0 {
			answers, _ := first.store.QueryBatch(ctx, requests, first.question.outlook())
			for n, answer := range answers {
				if answer != nil {
					first.batch.keepGaps(asked[n], joinParts(answer.Lagging), false)
				}
			}
		}
		_, _ = first.gapsOf(ctx, first.input)
	}
}
