package watermark

import "slices"

// A standby that is promoted lacks what the old cluster took and it had not copied, and what senders of any kind failed to deliver
// meanwhile and did not keep. That shows as gaps in series, as after an outage.

// AskForUncopied is AskForDropped for the span of a takeover, in which any series may lack points. It needs cluster version 12.
func AskForUncopied(takeover Span, promotedAt int64) *Outlook {
	o := AskForDropped(takeover)
	o.PromotedAt = promotedAt
	return o
}

// appendIfLeftBehind appends an edge for a series that was running when the copy ended, and has no point since the promotion. Its sender
// may still write to the old cluster. One that has come over and then stops is judged as at any other time.
func (o *Outlook) appendIfLeftBehind(gaps []Span, e Evidence, step int64) []Span {
	newest := len(e.Times) - 1
	if last := e.Times[newest]; o.Outages[0].From <= last+step && last <= o.PromotedAt && e.awaitsPointAfter(newest) {
		return append(gaps, Span{From: last + 1, To: unknownTo})
	}
	return gaps
}

// IsWholeThroughTakeover reports whether a half of a pair, given what Dropped has returned for it, makes up for the gaps of the other.
func (o *Outlook) IsWholeThroughTakeover(e Evidence, gaps []Span) bool {
	return o.PromotedAt != 0 && len(gaps) == 0 && len(e.Times) > 0 && e.Times[0] <= o.Outages[0].From && e.Times[len(e.Times)-1] > o.PromotedAt
}

// EndAt is JoinEdges for the answer to AskForUncopied. The series that are left behind have gaps until a time.
func EndAt(uncopied []Span, until int64) []Span {
	gaps := slices.Clone(uncopied)
	for i := range gaps {
		if gaps[i].To == unknownTo {
			gaps[i].To = until
		}
	}
	return gaps
}
