package watermark

import "slices"

// WidestGap returns the longest gap that a series can have whose points were dropped in the span.
func (s Span) WidestGap() Span {
	return Span{From: s.From - longestInterval, To: s.To + longestInterval}
}

// Dropped returns a series' gaps that are Tidemark's fault: all the missing points were due in one of the outlook's
// Outages, and the sender may not have kept them.
func (o *Outlook) Dropped(e Evidence) (gaps []Span) {
	if len(o.Outages) == 0 || !e.MayDrop || len(e.Times) < 3 {
		return nil
	}
	// An SDK that has been kept waiting exports out of turn, so its shortest step says nothing.
	steps := make([]int64, len(e.Times)-1)
	for i := range steps {
		steps[i] = e.Times[i+1] - e.Times[i]
	}
	slices.Sort(steps)
	interval := min(steps[(len(steps)-1)/2], longestInterval)
	// A point may come a quarter of an interval off its time.
	step := interval * 5 / 4
	// usual is the longest step so far that no outage explains.
	usual := interval
	for i := 1; i < len(e.Times); i++ {
		last, next := e.Times[i-1], e.Times[i]
		isGap := next-last > usual*3/2 && !e.IsStale(i-1)
		explains := func(s Span) bool { return s.From <= last+step && next-step <= s.To }
		if !slices.ContainsFunc(o.Outages, explains) {
			usual = max(usual, next-last)
		} else if isGap {
			gaps = append(gaps, Span{From: last + 1, To: next - 1})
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

// OwnFailures returns the spans, up to the present, in which Tidemark may have failed the requests of any sender.
func (o *Outlook) OwnFailures() (spans []Span) {
	for _, t := range o.Troubles {
		if t.Own {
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
