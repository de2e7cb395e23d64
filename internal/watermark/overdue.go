package watermark

import "slices"

// This file finds where a series lacks points by its own timestamps alone, whatever is known of its sender. Rules ask
// for that before they record a window, or let an alert start, last or end in it.

// A Gap is a stretch in which a series has missed a point, with no stale marker to explain it.
type Gap struct {
	// After is the time of the point before it, and Due when the next should have come. That is at once if the
	// series has only one point.
	After, Due int64
	// Until is its last moment, which is far in the future while the series is silent.
	Until int64
	// Paced says that the series has enough points to show that it is sent again and again.
	Paced bool
	// Unsure says that the series is silent and has no rhythm, so that a point may be missing at any time after its last.
	// Due is then the latest that the next can be expected.
	Unsure bool
}

// FollowsOnlyPoint reports whether nothing at all is known of the series' rhythm.
func (g Gap) FollowsOnlyPoint() bool { return !g.Paced && (g.Due == never || g.Due == g.After+1) }

// AskForOverdue returns an outlook by which no series lags, for a reader who wants the gaps whose first point was due in a span,
// and those that are unsure. Timestamps are read for so much longer than History before that.
func AskForOverdue(due Span, moreHistory int64) *Outlook {
	return &Outlook{Tenant: due.From - 1 - moreHistory, Overdue: due}
}

// OnlyOf has an outlook from AskForOverdue pass over the series that none of some troubles could concern.
func (o *Outlook) OnlyOf(troubles []Trouble) *Outlook {
	o.Troubles = troubles
	return o
}

// AsksForOverdue reports whether the outlook is from AskForOverdue.
func (o *Outlook) AsksForOverdue() bool { return o != nil && o.Overdue != Span{} }

// GapsOf returns the gaps that the outlook asks for, given a series or the halves of a pair. A pair lacks a point only
// where all of its running halves do.
func (o *Outlook) GapsOf(halves ...Evidence) (gaps []Gap) {
	isConcerned := func(t Trouble) bool { return slices.ContainsFunc(halves, t.mayConcern) }
	if len(o.Troubles) > 0 && !slices.ContainsFunc(o.Troubles, isConcerned) {
		return nil
	}
	running := 0
	for _, e := range halves {
		last := len(e.Times) - 1
		if e.Recorded || last < 0 || (len(halves) > 1 && e.IsStale(last)) {
			continue
		}
		if running++; running == 1 {
			gaps = e.missedPoints()
		} else {
			gaps = sharedGaps(gaps, e.missedPoints())
		}
	}
	for _, g := range gaps {
		if g.Unsure && g.Due <= o.Overdue.To {
			g.Unsure = false // From then on it has been silent for longer than ever.
			gaps = append(gaps, g)
		}
	}
	return slices.DeleteFunc(gaps, func(g Gap) bool {
		return g.After > o.Overdue.To || g.Until < o.Overdue.From || g.Due < o.Overdue.From || (g.Due > o.Overdue.To && !g.Unsure)
	})
}

// missedPoints returns all of a series' gaps, in order. The step of a regular series is its median one. An irregular
// series has missed a point only once it has been quiet for longer than at any time before.
func (e Evidence) missedPoints() (gaps []Gap) {
	step, isRegular := e.usualStep()
	for i, at := range e.Times {
		if e.IsStale(i) {
			continue
		}
		g := Gap{After: at, Due: at + step, Until: never, Paced: len(e.Times) >= leastPoints}
		if i+1 < len(e.Times) {
			g.Until = e.Times[i+1] - 1
		}
		if g.Until-at >= step*3/2 {
			g.Unsure = g.Until == never && !isRegular
			gaps = append(gaps, g)
		}
		if !isRegular {
			step = max(step, g.Until-at)
		}
	}
	if len(e.Times) == 1 && len(gaps) == 1 {
		gaps = append(gaps, Gap{After: e.Times[0], Due: never, Until: never, Unsure: true})
	}
	return gaps
}

// usualStep returns the median time from a point to the next, or 1 if there is only one point.
func (e Evidence) usualStep() (median int64, isRegular bool) {
	steps := make([]int64, 0, len(e.Times))
	for i := 1; i < len(e.Times); i++ {
		if !e.IsStale(i - 1) {
			steps = append(steps, e.Times[i]-e.Times[i-1])
		}
	}
	if len(steps) == 0 {
		return 1, true
	}
	slices.Sort(steps)
	median = steps[(len(steps)-1)/2]
	from, _ := slices.BinarySearch(steps, median*9/10)
	to, _ := slices.BinarySearch(steps, median*11/10+1)
	return median, 2*(to-from) >= len(steps)
}

// sharedGaps returns the stretches in which two halves have both missed a point.
func sharedGaps(first, second []Gap) (shared []Gap) {
	for _, a := range first {
		for _, b := range second {
			g := Gap{After: max(a.After, b.After), Due: max(a.Due, b.Due), Until: min(a.Until, b.Until), Paced: a.Paced || b.Paced, Unsure: a.Unsure || b.Unsure}
			if g.Due <= g.Until {
				shared = append(shared, g)
			}
		}
	}
	return shared
}

// A resharding leaves a series in several partitions, and a node may have only the part before it, which seems to fall
// silent. So the node that has the next part lists its first point as a *seam*: an unsure gap with no point before it.

// SeamsOf returns the seams of a series, given the times at which its tenant was resharded.
func (e Evidence) SeamsOf(reshardings []int64) (seams []Gap) {
	for _, at := range reshardings {
		if i, _ := slices.BinarySearch(e.Times, at); i < len(e.Times) && !e.Recorded {
			seams = append(seams, Gap{Until: e.Times[i] - 1, Unsure: true})
		}
	}
	return seams
}

// JoinParts takes the gaps and seams of all parts of one series, and returns the gaps of the whole.
func JoinParts(parts []Gap) (gaps []Gap) {
	isSeam := func(g Gap) bool { return g.After == 0 }
	// stepAt has the step with which the series came to each seam.
	stepAt := map[int64]int64{}
	for _, g := range parts {
		until := g.Until
		for _, seam := range parts {
			if isSeam(seam) && g.After <= seam.Until {
				until = min(until, seam.Until)
			}
		}
		step := g.Due - g.After
		switch {
		case isSeam(g):
		case until == g.Until:
			gaps = append(gaps, g)
		case !g.Unsure && !g.FollowsOnlyPoint():
			if stepAt[until+1], g.Until = step, until; until-g.After >= step*3/2 {
				gaps = append(gaps, g)
			}
		}
	}
	for i, g := range gaps {
		// A pair's halves come to a seam at different times, and a series may pass another before its second point.
		var latest int64
		for seam := range stepAt {
			if seam <= g.After {
				latest = max(latest, seam)
			}
		}
		if latest != 0 && g.FollowsOnlyPoint() {
			gaps[i].Due, gaps[i].Unsure = g.After+stepAt[latest], false
		}
	}
	return gaps
}

// ShowsRhythm reports whether a series has enough points for its gaps to be judged, so that no older ones need be read.
func (e Evidence) ShowsRhythm() bool { return len(e.Times) >= leastPoints }
