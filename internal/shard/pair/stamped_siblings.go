package pair

import (
	"math"
	"slices"
)

// With track_timestamps_staleness, a series that its target stamps ends at the time of a scrape, and the one that replaces it
// begins earlier, at that scrape's stamp. So no time links the two, and the marker looks like that of a failed scrape.
// But a scrape that fails ends all the target's series. One that has left a sibling alive, which began since the series' last point, has not.

// stampedJunctions links the stale markers that no sibling begins with to such beginnings. It has each marker with the time of
// the last beginning before it, and each of those beginnings with the time of a marker.
func stampedJunctions(changing []Witness, begins map[junction]bool) map[junction]int64 {
	since := map[junction]int64{}
	for _, w := range changing {
		for _, c := range w.changes {
			if at := (junction{c.Sender, c.T}); c.Ends && !begins[at] {
				if from, ok := w.earliestStamp(c); ok && (since[at] == 0 || from < since[at]) {
					since[at] = from
				}
			}
		}
	}
	if len(since) == 0 {
		return nil
	}
	markers := map[uint64][]int64{}
	for at := range since {
		markers[at.sender] = append(markers[at.sender], at.t)
	}
	for _, times := range markers {
		slices.Sort(times)
	}
	links := map[junction]int64{}
	for _, w := range changing {
		for _, c := range w.changes {
			times := markers[c.Sender]
			if next := countUntil(times, c.T); c.Begins && next < len(times) {
				if at := (junction{c.Sender, times[next]}); since[at] <= c.T && w.endAfter(c) > at.t && !w.wasRunning(c, since[at]) {
					links[at], links[junction{c.Sender, c.T}] = max(links[at], c.T), at.t
				}
			}
		}
	}
	return links
}

// earliestStamp bounds the stamps of the scrape that has brought a stale marker. They are no earlier than the series' last point. If the
// marker is in step with the points, either the server has stamped both, or the target stamps as it is scraped.
func (w Witness) earliestStamp(marker Sighting) (_ int64, mayBeStamped bool) {
	var times []int64
	for _, s := range w.Seen {
		if s.Sender == marker.Sender && marker.T-History <= s.T && s.T <= marker.T {
			times = append(times, s.T)
		}
	}
	last := len(times) - 1
	if last < 2 {
		return 0, false
	}
	gap := times[last] - times[last-1]
	for i := max(2, last-usualGaps); i <= last; i++ {
		if isOutOfStep(times, i) {
			return times[last-1], true
		}
	}
	return marker.T - gap/partsOfJitter, gap != times[last-1]-times[last-2]
}

// wasRunning reports whether another half had long had the witness as one began it, soon after some time. That half has only
// reached the target again, which may be another target with the same job and instance.
func (w Witness) wasRunning(beginning Sighting, since int64) bool {
	// Each half's points come in a row. The other may be one scrape ahead.
	for i, s := range w.Seen {
		isLast := i+1 == len(w.Seen) || w.Seen[i+1].Sender != s.Sender || w.Seen[i+1].T > since
		if isLast && s.Sender != beginning.Sender && s.T <= since && !s.Ends && i > 0 && w.Seen[i-1].Sender == s.Sender && !w.Seen[i-1].Ends {
			return true
		}
	}
	return false
}

// endAfter returns the time of the witness's next stale marker in the half of a beginning.
func (w Witness) endAfter(beginning Sighting) int64 {
	for _, c := range w.changes {
		if c.Ends && c.Sender == beginning.Sender && c.T > beginning.T {
			return c.T
		}
	}
	return math.MaxInt64
}
