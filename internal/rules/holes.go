package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A hole is a time in which points are missing for good, through Tidemark's fault: a recovery has lost them, or an
// OpenTelemetry SDK dropped them while Tidemark was out of reach.
//
// An alert that may fire because it reads a hole still fires, but has a rulestate.Hole, which holds its page. That is
// cleared in the first window that is in breach without reading one, or beyond the bounds below. An alert does not end
// for an SDK's hole.

const (
	// heldAnnotation tells whoever looks at a firing alert why it has not paged.
	heldAnnotation = "tidemark_held"
	// After a gap, a page is held for at most gapLengthsHeld times its length, since a longer range has 95% of its
	// points. Ranges of up to alwaysHeld milliseconds pass the gap in any case.
	gapLengthsHeld, alwaysHeld = 20, 10 * 60_000
	// mostHeld, in milliseconds, runs from the later of a spell's start and the end of the first hole that holds it.
	// Further holes may never cease.
	mostHeld = 2 * 3_600_000
)

// Holes is what a lane knows of its tenant's holes.
type Holes struct {
	// Outages are when Tidemark may have failed requests, in order.
	Outages []watermark.Span
	// LostUntil returns the time up to which a recovery may have lost points, or 0. It heeds the answers so far.
	LostUntil   func() int64
	Dependences *Dependences
	// Restored, unless it is zero, runs from a restored tenant's backup until its senders had all had a try. Not all keep
	// what they could not send, so no alert starts in it that lacking points could start. Afterwards it is a hole.
	Restored   watermark.Span
	Takeover   Takeover
	Unrecorded []Unrecorded
}

// areKept is false for a window that has not been told of holes.
func (h Holes) areKept() bool { return h.LostUntil != nil }

// Dependences remembers which selectors can start or end a lane's alerts by lacking points.
type Dependences struct {
	Graph *Graph
	// Group returns one of the graph's groups, or nil.
	Group func(id uint64) *Group
	// PlainSince returns the time since which one of them has not been edited, restored or told to skip. MaySkip says that
	// any window may have been skipped. Only confirmation needs those, and IsDeleted.
	PlainSince func(id uint64) int64
	MaySkip    bool
	IsDeleted  func(id uint64) bool
	known      map[ruleEffect][]dependence
}

type ruleEffect struct {
	rule   *Rule
	effect effect
}

func (d *Dependences) of(r *Rule, e effect) []dependence {
	found, ok := d.known[ruleEffect{r, e}]
	if !ok {
		groups := map[uint64]*Group{}
		f := lackFinder{graph: d.Graph, group: func(id uint64) *Group {
			if groups[id] == nil {
				groups[id] = d.Group(id)
			}
			return groups[id]
		}}
		if e == eitherWay {
			f.walkEitherWay(r, dependence{}, false)
		} else {
			f.walkRule(r, e, dependence{})
		}
		if found = f.found; d.known == nil {
			d.known = map[ruleEffect][]dependence{}
		}
		d.known[ruleEffect{r, e}] = found
	}
	return found
}

// A holeJudge judges one rule's alerts, in windows whose results have already been read.
type holeJudge struct {
	Holes
	store Store
	rule  *Rule
	// at is a time whose points have all come. The gaps are asked for beside a result of that time, which is not used.
	at int64
	// early has the transitions that have been judged already.
	early map[string]rulestate.Transition
	asked map[gapQuery]gapAnswer
	// shortfalls has the alerts that are in breach in one window only with their gaps filled.
	shortfalls   map[string]bool
	shortfallsAt int64
	// takeover is the result of ofTakeover, in which isOfTakeover is set.
	takeover     *holeJudge
	isOfTakeover bool
}

// A gapQuery asks for an expression's result, and for the gaps that an outage, if given, has left in the series that it reads.
type gapQuery struct {
	expr   string
	at     int64
	outage watermark.Span
}

type gapAnswer struct {
	result promql.Matrix
	gaps   []query.LaggingSeries
	// isKnown is false if the query is beyond a limit.
	isKnown bool
}

// judge adds to a window's breaches the alerts that a hole would end, and sets the Hole of all. It asks the store only
// if an alert starts or ends while it reads an outage.
func (j *holeJudge) judge(
	ctx context.Context, window int64, breaches, before map[string]rulestate.Alert,
) (map[string]rulestate.Alert, error) {
	if !j.areKept() {
		return breaches, nil
	}
	if window <= j.Restored.To && len(j.mayStart()) > 0 {
		maps.DeleteFunc(breaches, func(key string, _ rulestate.Alert) bool { return !j.early[key].Firing() })
	}
	if err := j.dropStartsInTakeover(ctx, window, breaches, before); err != nil {
		return nil, err
	}
	if _, isWithin := j.readsUnrecordedUntil(window); isWithin {
		maps.DeleteFunc(breaches, func(key string, _ rulestate.Alert) bool { return !before[key].Firing() && !j.early[key].Firing() })
	}
	// due says that an alert would page in this window.
	due := func(old rulestate.Alert) bool {
		if old.Firing() {
			return old.Hole.Until != 0 && old.Hole.Until < window
		}
		return window-cmp.Or(old.ActiveAt, window) >= j.rule.For.Milliseconds()
	}
	for key, a := range breaches {
		old := before[key]
		a.Hole = old.Hole
		if t := j.early[key]; t.Window == window && t.Firing() {
			a.Hole = t.Hole
		} else if due(old) {
			var err error
			if a.Hole, err = j.holeThatStarts(ctx, window, a.Labels); err != nil {
				return nil, err
			}
			if old.Firing() {
				if a.Hole.Until = min(a.Hole.Until, old.FiredAt+mostHeld); a.Hole.Until < window {
					a.Hole = rulestate.Hole{}
				}
			}
		}
		breaches[key] = a
	}
	for _, key := range missing(before, breaches) {
		a, t := before[string(key)], j.early[string(key)]
		if endedEarly := t.Window == window && !t.Firing(); endedEarly || a.KeptSince != 0 {
			continue
		}
		isKept, err := j.mayEndForHole(ctx, window, a)
		if err != nil {
			return nil, err
		}
		if !isKept {
			continue
		}
		if !a.Firing() && due(a) {
			a.Hole.Until = window // Nothing shows that the breach has lasted.
		}
		if breaches == nil {
			breaches = map[string]rulestate.Alert{}
		}
		breaches[string(key)] = a
	}
	return breaches, nil
}

func (j *holeJudge) mayEndForHole(ctx context.Context, window int64, a rulestate.Alert) (may bool, err error) {
	if taken := j.ofTakeover(window); taken != nil {
		may, err = taken.mayEndForGap(ctx, window, a)
	}
	if may || err != nil || len(j.Outages) == 0 {
		return may, err
	}
	return j.mayEndForGap(ctx, window, a)
}

// holeThatStarts returns the hole that may be why an alert is in breach, or none.
func (j *holeJudge) holeThatStarts(ctx context.Context, window int64, alert model.Labels) (h rulestate.Hole, err error) {
	if lost := j.LostUntil(); lost != 0 {
		for _, d := range j.mayStart() {
			until := min(lost+(d.offset+d.length).Milliseconds(), max(lost, window)+mostHeld)
			if window <= until && d.against == nil {
				h = rulestate.Hole{Until: max(h.Until, until), Cause: rulestate.Lost}
			}
		}
	}
	unrecorded, _ := j.readsUnrecordedUntil(window)
	uncopied, err := j.readsUncopiedUntil(ctx, window, alert)
	if err != nil {
		return h, err
	}
	if until := max(j.readsRestoredUntil(window), unrecorded, uncopied); until > h.Until {
		h = rulestate.Hole{Until: until, Cause: rulestate.Lost}
	}
	for _, e := range []effect{present, eitherWay} {
		if h.Until == 0 && len(j.Outages) > 0 && err == nil {
			h.Until, err = j.readsGapUntil(ctx, window, alert, e, heededAfter)
		}
	}
	return h, err
}

// readsRestoredUntil returns the last window in which the time that a restored tenant lacks may start the rule's alerts,
// or 0 if that has passed. A range that is many times as long has nearly all its points.
func (j *holeJudge) readsRestoredUntil(window int64) (until int64) {
	gap := j.Restored
	if gap.To == 0 || window > gap.To+mostHeld {
		return 0
	}
	for _, d := range j.mayStart() {
		offset, length := d.offset.Milliseconds(), d.length.Milliseconds()
		last := gap.To + min(offset+length, mostHeld)
		if d.against == nil && length < gapLengthsHeld*(gap.To-gap.From) && gap.From+offset <= window && window <= last {
			until = max(until, last)
		}
	}
	return until
}

// readsGapUntil returns the last window in which an SDK's gap may have the effect that it may have on an alert now, or
// 0. That goes on after a gap for as long as the range, but no longer than atMost gives for the gap's length.
func (j *holeJudge) readsGapUntil(
	ctx context.Context, window int64, alert model.Labels, e effect, atMost func(gap int64) int64,
) (until int64, _ error) {
	for _, d := range j.Dependences.of(j.rule, e) {
		gaps, err := j.gapsRead(ctx, window, alert, d, atMost)
		if err != nil {
			return 0, err
		}
		for _, gap := range gaps {
			until = max(until, gap.lastWindow)
		}
	}
	return until, nil
}

// heededAfter is how long after a gap of some length its effects are heeded.
func heededAfter(gap int64) int64 { return max(gapLengthsHeld*gap, alwaysHeld) }

// A readGap is a gap, and the last window that it affects.
type readGap struct {
	watermark.Span
	lastWindow int64
}

// gapsRead returns, for each outage, the gap that affects an alert longest of those that affect it now by one selector.
func (j *holeJudge) gapsRead(
	ctx context.Context, window int64, alert model.Labels, d dependence, atMost func(gap int64) int64,
) (read []readGap, _ error) {
	// through returns the last window that a gap affects, if it affects this one.
	through := func(gap watermark.Span) int64 {
		offset, tolerated := d.offset.Milliseconds(), d.tolerated.Milliseconds()
		last := gap.To + offset + min(d.length.Milliseconds(), atMost(gap.To-gap.From), mostHeld)
		if gap.From+tolerated > min(gap.To+1, window-offset) || window > last {
			return 0
		}
		return last
	}
	for _, outage := range j.Outages {
		if through(outage.WidestGap()) == 0 {
			continue
		}
		gaps, err := j.gapsOf(ctx, d, outage, alert)
		if err != nil {
			return nil, err
		}
		last := slices.MaxFunc(append(gaps, watermark.Span{}), func(a, b watermark.Span) int {
			return cmp.Compare(through(a), through(b))
		})
		if through(last) == 0 {
			continue
		}
		if counts, err := j.isUnbalanced(ctx, d, outage, last, alert); err != nil {
			return nil, err
		} else if counts {
			read = append(read, readGap{last, through(last)})
		}
	}
	return read, nil
}

// gapsOf returns what an outage has made the SDKs drop of the series that a selector reads for an alert.
func (j *holeJudge) gapsOf(
	ctx context.Context, d dependence, outage watermark.Span, alert model.Labels,
) (gaps []watermark.Span, _ error) {
	if o := j.Takeover; j.isOfTakeover && o.FilledAt != 0 && d.throughRecords {
		return []watermark.Span{{From: o.From, To: o.FilledAt}}, nil
	}
	answer, err := j.ask(ctx, gapQuery{"count(" + d.selector + ")", j.at, outage})
	if j.isOfTakeover && !answer.isKnown {
		return []watermark.Span{j.Takeover.Span}, err
	}
	for _, s := range answer.gaps {
		if d.kept.agree(s.Labels, alert) {
			gaps = append(gaps, s.Dropped...)
		}
	}
	if j.isOfTakeover {
		// One that began after the wait is the sender's own.
		gaps = slices.DeleteFunc(gaps, func(gap watermark.Span) bool { return gap.From > j.Takeover.To })
		return watermark.EndAt(gaps, j.Takeover.AwaitedUntil), err
	}
	return watermark.JoinEdges(gaps), err
}

// isUnbalanced reports whether the other side of a ratio, if there is one, has points in a gap, and no gap of its own.
func (j *holeJudge) isUnbalanced(
	ctx context.Context, d dependence, outage, gap watermark.Span, alert model.Labels,
) (bool, error) {
	for _, other := range d.against {
		if gaps, err := j.gapsOf(ctx, other, outage, alert); err != nil || len(gaps) > 0 {
			return false, err
		}
	}
	// The second half may have the first points of a new series, such as one of errors.
	half := (gap.To-gap.From)/2 + 1
	for _, other := range d.against {
		within := fmt.Sprintf("count_over_time(%s[%dms])", other.selector, half)
		answer, err := j.ask(ctx, gapQuery{within, gap.From + half, outage})
		isRead := func(s promql.Series) bool { return other.kept.agree(model.FromPrometheus(s.Metric), alert) }
		if err != nil || slices.ContainsFunc(answer.result, isRead) {
			return err == nil, err
		}
	}
	return d.against == nil, nil
}

// ask finds nothing if the query is beyond a limit, so the alert pages.
func (j *holeJudge) ask(ctx context.Context, q gapQuery) (answer gapAnswer, _ error) {
	if answer, known := j.asked[q]; known {
		return answer, nil
	}
	expr, err := query.Prepare(q.expr)
	if err != nil {
		return answer, nil
	}
	request := RangeQuery{Expr: expr, First: q.at, Last: q.at, Step: 1}
	switch {
	case q.outage == (watermark.Span{}):
	case !j.isOfTakeover:
		request.Outlook = watermark.AskForDropped(q.outage)
	case j.Takeover.CannotAsk:
		return answer, nil
	default:
		request.Outlook = watermark.AskForUncopied(q.outage, j.Takeover.PromotedAt)
	}
	if answer.result, answer.gaps, err = j.store.QueryRange(ctx, request); err != nil && !isFault(err) {
		return answer, err
	}
	answer.isKnown = err == nil
	if j.asked == nil {
		j.asked = map[gapQuery]gapAnswer{}
	}
	j.asked[q] = answer
	return answer, nil
}

// withHeldNote returns an alert's annotations, which say so if its page is held.
func withHeldNote(a rulestate.Alert) model.Labels {
	if a.Hole.Until == 0 {
		return a.Annotations
	}
	note := fmt.Sprintf("This may be due to points that are missing through Tidemark's fault. "+
		"It pages if it still fires after %s.", time.UnixMilli(a.Hole.Until).UTC().Format(time.RFC3339))
	return model.FromPrometheus(labels.NewBuilder(a.Annotations.Prometheus()).Set(heldAnnotation, note).Labels())
}

func (w *Window) judgeHoles(
	ctx context.Context, store Store, r *Rule, breaches map[string]rulestate.Alert, before rulestate.Rule,
) (map[string]rulestate.Alert, error) {
	j := holeJudge{Holes: w.Holes, store: store, rule: r, at: w.state.Next, early: before.Early}
	breaches, err := j.judge(ctx, w.state.Next, breaches, before.Alerts)
	for key, a := range breaches {
		if a.Hole.Until != 0 {
			a.Annotations = withHeldNote(a)
			breaches[key] = a
		}
	}
	return breaches, err
}
