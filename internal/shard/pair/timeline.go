package pair

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// Two raw reads that adjoin may choose different halves, and then have a scrape at their seam twice, or not at all. So a copy in
// parts takes the pair's *timeline*: the most preferred half's points, and the others' in its holes. Whether the timeline has
// a point depends only on the points near it, and so not on where the parts are cut.

// timelineReach is how far a point looks for its neighbours. Those look as far again, so the halves must be read from
// LongHistory before a range until as long after it.
const timelineReach = LongHistory / 2

// Timeline is Raw for a read that must fit together with those of the times before and after it.
func (p *Pair) Timeline(ctx context.Context, minT, maxT int64, into *chunk.Points) error {
	if !p.prepared {
		p.prepare()
	}
	into.Reset()
	for rank := range p.halves {
		own, taken := p.halves[rank].measured, into.Len()
		for i, t := range own.T {
			_, isTaken := slices.BinarySearch(into.T[:taken], t)
			if !isTaken && (fillsAHole(own.T, i, into.T[:taken]) || p.hasTargetsStamps(t-History, t+History)) {
				copyPoint(into, own, i)
			}
		}
		if err := into.NormalizeUnlessStopped(ctx); err != nil {
			return err
		}
	}
	into.Clip(minT, maxT)
	return p.addMarkers(ctx, minT, maxT, into)
}

// fillsAHole reports whether one of a half's points is a scrape that a timeline lacks.
func fillsAHole(own []int64, at int, timeline []int64) bool {
	t, next := own[at], countBefore(timeline, own[at])
	since, until := int64(unknown), int64(unknown)
	if next > 0 {
		since = withinReach(t - timeline[next-1])
	}
	if next < len(timeline) {
		until = withinReach(timeline[next] - t)
	}
	// A reload leaves one short gap in each half, so the interval is the longer of what the two show.
	ownBefore, ownAfter := gapBefore(own, at), gapBefore(own, at+1)
	interval, theirs := min(ownBefore, ownAfter), min(gapBefore(timeline, next-1), gapBefore(timeline, next+1))
	if interval == unknown || (theirs != unknown && theirs > interval && theirs < 2*max(ownBefore, ownAfter)) {
		interval = theirs
	}
	switch nearest := min(since, until); {
	case interval == unknown:
		return nearest == unknown
	case (since == unknown && ownBefore == unknown) || (until == unknown && ownAfter == unknown):
		return nearest >= interval // The series begins or ends in both halves.
	default:
		return since >= interval/2 && until > interval/2 && since+until > interval*3/2
	}
}

// gapBefore is the time between one of some times and the one before it, if there are both.
func gapBefore(times []int64, at int) int64 {
	if at < 1 || at >= len(times) {
		return unknown
	}
	return withinReach(times[at] - times[at-1])
}

func withinReach(gap int64) int64 {
	if gap > timelineReach {
		return unknown
	}
	return gap
}
