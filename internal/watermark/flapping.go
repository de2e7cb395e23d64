package watermark

import "slices"

// This file joins the silences of a source whose link comes and goes.
//
// Each may be too short for a notice, but it fails the retries that the ones before it await, so that together they
// hold alerts for minutes. To people they are one wait, which lasts through the returns between them.

// isCut reports whether a doubt is about a silence that no known failure accounts for, and that is more than a pause.
func (d *doubt) isCut() bool {
	c := d.source
	return c != nil && c.token == "" && d.unexplained && (!d.closed || d.quietTo-d.began > c.team.Lateness)
}

func (d *doubt) isRepeatedCut() bool { return d.firstCut != 0 && d.isCut() }

// since is when a doubt began, or the first of the cuts that it continues.
func (d *doubt) since() int64 {
	if d.isRepeatedCut() {
		return d.firstCut
	}
	return d.began
}

// cutSince returns when the cuts began that a source's next would continue, or zero if none is still awaited.
func (c *source) cutSince() int64 {
	if i := slices.IndexFunc(c.doubts, (*doubt).isCut); i >= 0 {
		return c.doubts[i].since()
	}
	return 0
}

// flappingWaits describes the sources that are back from their second cut, or a later one.
func (s *State) flappingWaits(t *team) (waits []Wait) {
	for _, d := range t.doubts {
		if d.isRepeatedCut() && t.openDoubt(d.source) == nil {
			w := s.waitOf(d, t.Terms)
			w.Reason, w.patientSince = ReasonSourceBack, 0
			waits = append(waits, w)
		}
	}
	return waits
}

// longestSilence returns how long the longest of some doubts has lasted. Cuts in a row count as one.
func (s *State) longestSilence(doubts []*doubt) (longest int64) {
	for _, d := range doubts {
		end := s.now
		if d.closed && !d.isRepeatedCut() {
			end = d.quietTo
		}
		longest = max(longest, end-d.since())
	}
	return longest
}
