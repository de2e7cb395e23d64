package watermark

import (
	"math"
	"slices"
)

// WidestGap returns the longest gap that a series can have whose points were dropped in the span.
func (s Span) WidestGap() Span {
	return Span{From: s.From - longestInterval, To: s.To + longestInterval}
}

// A series that stops or begins in an outage shows only one *edge* of a gap. That alone excuses nothing, since its process
// may have died or been started. But one that stops and one that then begins are a process that was replaced: see JoinEdges.
// An edge is an empty span, whose unknown end is one of these.
const unknownFrom, unknownTo = math.MaxInt64 / 2, 0

// defaultExportInterval is an SDK's, and that of a series whose points are too few to show another.
const defaultExportInterval = minute

// exportTimeout is how long an SDK waits for an answer. Its next interval may begin only then.
const exportTimeout = 10 * second

// Dropped returns a series' gaps that are Tidemark's fault: the missing points were due in one of the outlook's
// Outages, and the sender may not have kept them. Some may be only edges.
func (o *Outlook) Dropped(e Evidence) (gaps []Span) {
	if len(o.Outages) == 0 || !(e.MayDrop || o.PromotedAt != 0) || len(e.Times) == 0 {
		return nil
	}
	interval := exportInterval(e.Times)
	// A point may come a quarter of an interval off its time.
	step := interval * 5 / 4
	// usual is the longest step so far that no outage explains.
	usual := interval
	for i := 1; i < len(e.Times); i++ {
		last, next := e.Times[i-1], e.Times[i]
		isGap := next-last > usual*3/2 && e.awaitsPointAfter(i-1)
		// A connection that an outage has left dead costs the next export, even if that is due after the outage.
		lacksOne := next-last <= interval+exportTimeout+step
		explains := func(s Span) bool { return s.From <= last+step && (next-step <= s.To || (lacksOne && last <= s.To)) }
		switch {
		case e.Delta && isGap:
			gaps = o.appendInOutages(gaps, Span{From: last + 1, To: next - 1}, step)
		case e.Delta:
		case !slices.ContainsFunc(o.Outages, explains):
			usual = max(usual, next-last)
		case isGap:
			gaps = append(gaps, Span{From: last + 1, To: next - 1})
		}
	}
	return o.appendEdges(gaps, e, step)
}

// pointsOfAnInterval is how many points it takes to show a series' interval.
const pointsOfAnInterval = 3

// awaitsPointAfter reports whether another point was to follow one. Deltas too few to show an interval are single events.
func (e Evidence) awaitsPointAfter(i int) bool {
	return !e.IsStale(i) && (!e.Delta || len(e.Times) >= pointsOfAnInterval)
}

// exportInterval is the median step. An SDK that has been kept waiting exports out of turn, so its shortest says nothing.
func exportInterval(times []int64) int64 {
	if len(times) < pointsOfAnInterval {
		return defaultExportInterval
	}
	steps := make([]int64, len(times)-1)
	for i := range steps {
		steps[i] = times[i+1] - times[i]
	}
	slices.Sort(steps)
	return min(steps[(len(steps)-1)/2], longestInterval)
}

// appendInOutages appends the parts of a silence that lie within a step of an outage. That is the gap of a series of deltas,
// which has no points while it is idle, so that its silence may reach far beyond the outage.
func (o *Outlook) appendInOutages(gaps []Span, silence Span, step int64) []Span {
	for _, s := range o.Outages {
		if s.From <= silence.To && silence.From <= s.To {
			gaps = append(gaps, Span{From: max(silence.From, s.From-step), To: min(silence.To, s.To+step)})
		}
	}
	return gaps
}

// appendEdges appends what a series shows by beginning or stopping in an outage.
func (o *Outlook) appendEdges(gaps []Span, e Evidence, step int64) []Span {
	if o.PromotedAt != 0 {
		return o.appendIfLeftBehind(gaps, e, step)
	}
	first, last := e.Times[0], e.Times[len(e.Times)-1]
	if slices.ContainsFunc(o.Outages, func(s Span) bool { return s.From < first && first-step <= s.To }) {
		gaps = append(gaps, Span{From: unknownFrom, To: first - 1})
	}
	stops := slices.ContainsFunc(o.Outages, func(s Span) bool { return s.From <= last+step && last+step <= s.To })
	if stops && e.awaitsPointAfter(len(e.Times)-1) {
		gaps = append(gaps, Span{From: last + 1, To: unknownTo})
	}
	return gaps
}

// JoinEdges takes what Dropped has returned for series that can stand in for each other, and returns only gaps. Each series
// that stops has one until the next begins.
func JoinEdges(dropped []Span) (gaps []Span) {
	var ends []int64
	for _, s := range dropped {
		if s.From == unknownFrom {
			ends = append(ends, s.To)
		}
	}
	slices.Sort(ends)
	for _, s := range dropped {
		if next, _ := slices.BinarySearch(ends, s.From); s.To == unknownTo && next < len(ends) {
			s.To = ends[next]
		}
		if s.From <= s.To {
			gaps = append(gaps, s)
		}
	}
	return gaps
}

// leastRefused is how long refusals must go on for an SDK to give up. Each tries for about ten seconds.
const leastRefused = 5 * second

// isOutage reports whether Tidemark has kept turning a tenant's senders away. The trouble includes their last backoff.
func (s *State) isOutage(t *trouble, terms Terms) bool {
	return t.kind == Refused && t.until-terms.Horizon-t.origin.since >= leastRefused && s.version >= versionSources
}

// keptSendersWaiting reports whether a doubt's senders may have kept to a lost node until an SDK gave up.
func (s *State) keptSendersWaiting(d *doubt) bool {
	until := s.Clock()
	if d.closed {
		until = d.quietTo
	}
	return s.version >= versionShortOutages && d.lost != nil && d.lost.unsteered && until-d.began >= leastRefused
}

// mayCostExports reports whether a request may have hung or failed in a span until an SDK gave up. A node whose process has
// ended fails its requests at once, and their retries go elsewhere.
func (s *State) mayCostExports(r *roughSpan) bool {
	if s.version < versionShortOutages || r.shut {
		return false
	}
	i, known := s.find(r.intake)
	hasHung := r.cause == intakeSilent && !r.paused && s.now-r.began >= leastRefused && !(known && s.intakes[i].Ended)
	return hasHung || r.cause == probesFailed
}

// OwnFailures returns the spans, up to the present, in which Tidemark may have failed the requests of any sender.
func (o *Outlook) OwnFailures() []Span {
	return o.spansOf(func(t Trouble) bool { return t.Own || t.Drops })
}

// OutOfReach returns those of OwnFailures in which no retry could help.
func (o *Outlook) OutOfReach() []Span { return o.spansOf(func(t Trouble) bool { return t.Own }) }

// CutOff returns the troubles of the sources that are still silent, and seem to have lost their way to Tidemark.
func (o *Outlook) CutOff() []Trouble {
	return slices.DeleteFunc(slices.Clone(o.Troubles), func(t Trouble) bool { return !t.Own || !t.Strangers || t.Via == 0 })
}

func (o *Outlook) spansOf(counts func(Trouble) bool) (spans []Span) {
	for _, t := range o.Troubles {
		if t.Drops && t.FreshHoles { // Its node is still away, and channels take a while to leave it.
			t.To += longestRedial
		}
		if counts(t) {
			spans = append(spans, Span{From: t.From, To: min(t.To, o.Limit+o.Lateness)})
		}
	}
	return spans
}

// AskForDropped returns an outlook by which no series lags, for a reader who wants only the gaps that an outage has left.
func AskForDropped(outage Span) *Outlook {
	return &Outlook{Tenant: outage.From - 1, Outages: []Span{outage}}
}

// AsksForLagging reports whether there is an outlook, and it is not from AskForDropped.
func (o *Outlook) AsksForLagging() bool { return o != nil && o.Limit != 0 }
