package watermark

import "slices"

// Outages ask for the gaps that are Tidemark's fault: it failed a request, and the sender did not keep the points.
type Outages struct {
	// Spans are when Tidemark may have failed requests.
	Spans []Span
	// At, unless it is 0, is a time that the gap must cover.
	At int64
}

// MayLeaveGapAt reports whether a series whose points were dropped in the span can still lack one at a time.
func (s Span) MayLeaveGapAt(t int64) bool { return s.From <= t && t-longestInterval <= s.To }

// Dropped returns the time of the point before a series' first gap of which all the missing points were due in one
// outage.
func (o Outages) Dropped(e Evidence) (after int64, found bool) {
	if len(o.Spans) == 0 || !e.MayDrop {
		return 0, false
	}
	interval := shortestInterval(e.Times)
	// A point may come a quarter of an interval off its time.
	step := interval * 5 / 4
	for i := 1; i < len(e.Times) && interval > 0; i++ {
		last, next := e.Times[i-1], e.Times[i]
		isGap := next-last > interval*3/2 && !e.IsStale(i-1)
		covers := o.At == 0 || (last < o.At && o.At < next)
		explains := func(s Span) bool { return s.From <= last+step && next-step <= s.To }
		if isGap && covers && slices.ContainsFunc(o.Spans, explains) {
			return last, true
		}
	}
	return 0, false
}

// OwnFailures returns the spans, up to the present, in which Tidemark may have failed the requests of any sender.
func (o *Outlook) OwnFailures() (spans []Span) {
	for _, t := range o.Troubles {
		if t.Identity == (Identity{}) && !t.Strangers {
			spans = append(spans, Span{From: t.From, To: min(t.To, o.Limit+o.Lateness)})
		}
	}
	return spans
}
