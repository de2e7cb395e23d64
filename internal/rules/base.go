package rules

import (
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A base is the state from which a replay starts.
//
// At first that is the group's committed state. But one sender can hold a tenant for hours, and replaying them all for
// each new window would cost ever more. So a replay leaves behind its state as of settleAfter ago, for the next to start
// from. That state is right for every output whose series did not lag. The others stay undecided until a replay starts afresh.
type base struct {
	// next is the first window that the state does not include.
	next    int64
	alerts  map[string]rulestate.Alert
	outputs map[string]struct{}
	// breachedSince is inevitability.since.
	breachedSince map[string]int64
	// lagging, by labels, and refused are the series that were incomplete in earlier windows.
	lagging map[string]query.LaggingSeries
	refused []watermark.Refusal
	// vouching are the labels of the series that vouched for an absence in those windows.
	vouching map[string]struct{}
	// unseen and strangers are the outlook's watermarks for series that had never been seen, which the state therefore lacks.
	unseen    int64
	strangers strangers
	// lingering is as in a replay, for those windows.
	lingering map[string]int64
	// doubtful is the latest of those windows that failed while some series lagged, or zero. It may succeed once they have arrived.
	doubtful int64
	// troubles are the starts of the troubles in those windows.
	troubles []int64
	// replayedAt is the outlook's limit when a replay last started from the committed state.
	replayedAt int64
}

// chooseBase takes the latest base that will do.
func (e *replay) chooseBase() {
	b := e.progress.base
	switch {
	case b == nil, b.next <= e.State.Next:
		e.base = e.committedBase()
	case e.outlook.Recorded != 0:
		// A base cannot serve a rule that reads recorded series, since nothing shows when one of those has gained a past.
		e.base = e.committedBase()
	case e.refreshDue(b):
		e.refresh(b)
	default:
		e.base, e.resumed = b, true
	}
}

// refresh has the replay start from the committed state. That may be over a query limit by now. Then it falls back on
// the given base, and only the outputs of lagging series have to wait.
func (e *replay) refresh(b *base) {
	b.replayedAt = e.outlook.Limit
	e.base, e.fallback, e.resumed = e.committedBase(), b, false
}

func (e *replay) committedBase() *base {
	committed := e.State.Rule(e.rule.Key)
	breachedSince := map[string]int64{}
	for key, a := range committed.Alerts {
		breachedSince[key] = a.ActiveAt
	}
	return &base{
		next: e.State.Next, alerts: committed.Alerts, outputs: committed.Outputs, breachedSince: breachedSince,
		unseen: math.MaxInt64, strangers: noStrangers(), replayedAt: e.outlook.Limit,
	}
}

// refreshDue reports whether the lagging series of a base are due another look. The longer the replay, the rarer, so its share of the cost stays the same.
func (e *replay) refreshDue(b *base) bool {
	pause := max(settleAfter/3, (b.next-e.State.Next)/20)
	// The end of a trouble is news, though. Its series go on catching up for some minutes.
	if slices.ContainsFunc(b.troubles, func(from int64) bool {
		return !slices.ContainsFunc(e.outlook.Troubles, func(t watermark.Trouble) bool { return t.From == from })
	}) {
		e.progress.hurryUntil = e.outlook.Limit + 2*settleAfter
	}
	if e.outlook.Limit < e.progress.hurryUntil {
		pause = settleAfter / 6
	}
	lacksSeries := len(b.lagging)+len(b.refused)+len(b.lingering) > 0 ||
		min(b.unseen, b.strangers.ofAny) < b.next+e.Wait
	return lacksSeries && e.outlook.Limit-b.replayedAt >= pause
}

// baseAt returns the base that precedes a window, but for its alerts and outputs.
func (e *replay) baseAt(window int64, from *base, lagging []query.LaggingSeries) *base {
	b := &base{
		next: max(window, from.next), doubtful: from.doubtful, replayedAt: from.replayedAt,
		lagging: map[string]query.LaggingSeries{}, vouching: map[string]struct{}{},
	}
	needed := b.next - e.Group.Interval.Milliseconds() + e.Wait
	for _, d := range lagging {
		if old, known := b.lagging[string(d.Labels)]; d.Watermark <= needed && (!known || d.Watermark < old.Watermark) {
			b.lagging[string(d.Labels)] = query.LaggingSeries{Watermark: d.Watermark, Awaited: d.Awaited}
		}
		if d.Vouches {
			b.vouching[string(d.Labels)] = struct{}{}
		}
	}
	ifLacking := func(mark int64) int64 {
		if mark <= needed {
			return mark
		}
		return math.MaxInt64
	}
	b.unseen = ifLacking(e.marks.outlook.Unseen)
	s := e.marks.strangers
	b.strangers = strangers{ifLacking(s.ofFailing), ifLacking(s.ofAny)}
	for _, t := range e.outlook.Troubles {
		if t.From < needed {
			b.troubles = append(b.troubles, t.From)
		}
	}
	b.refused = slices.DeleteFunc(slices.Clone(e.marks.outlook.Refused), func(r watermark.Refusal) bool { return r.Watermark > needed })
	return b
}
