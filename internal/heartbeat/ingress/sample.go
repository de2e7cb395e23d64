package ingress

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// sampleSize is how many tenants are followed: those with the lowest hashes, so that all intakes choose the same.
	// One that is overdue is followed too, but leaves its place to the next, or a later outage would find nobody to miss.
	sampleSize = 32
	// maxAbsent bounds those that are overdue.
	maxAbsent = 4 * sampleSize
	keptGaps  = 24
)

// histories are kept by hash.
type histories map[uint64]*history

// A history says when one tenant has written, or one program has checked the nodes' health.
type history struct {
	first, last time.Duration
	gaps        []time.Duration // oldest first
	refused     bool
	// absent says that it was overdue when the last interval ended, and has not been seen since.
	absent bool
	// standIn says that it is followed only because others are absent.
	standIn bool
	// missedSince is when its silence became part of a sign, or zero if it is not.
	missedSince time.Duration
}

func (hs histories) note(hash uint64, now time.Duration) *history {
	h := hs[hash]
	if h == nil {
		h = &history{}
		hs[hash] = h
	}
	h.note(now)
	return h
}

// note begins a history that is zero, and otherwise adds to it.
func (h *history) note(now time.Duration) {
	if h.last == 0 {
		h.first, h.last = now, now
	}
	if now > h.last {
		h.gaps = append(h.gaps[max(0, len(h.gaps)-keptGaps+1):], now-h.last)
		h.last = now
	}
	h.absent = false
}

// trim keeps the sample, and those that are absent from it.
func (hs histories) trim() {
	if len(hs) <= sampleSize {
		return
	}
	present := 0
	for i, hash := range slices.Sorted(maps.Keys(hs)) {
		h := hs[hash]
		h.standIn = i >= sampleSize
		switch {
		case h.absent:
		case present < sampleSize:
			present++
		default:
			delete(hs, hash)
		}
	}
}

// trimAbsent forgets those that are part of no sign, and then those that left first, if too many are absent.
func (hs histories) trimAbsent() {
	if len(hs) <= maxAbsent {
		return
	}
	absent := slices.DeleteFunc(slices.Sorted(maps.Keys(hs)), func(hash uint64) bool { return !hs[hash].absent })
	slices.SortStableFunc(absent, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(min(hs[a].missedSince, 1), min(hs[b].missedSince, 1)), cmp.Compare(hs[a].last, hs[b].last))
	})
	for _, hash := range absent[:max(len(absent)-maxAbsent, 0)] {
		delete(hs, hash)
	}
}

func (hs histories) seenSince(at time.Duration) histories {
	seen := maps.Clone(hs)
	maps.DeleteFunc(seen, func(_ uint64, h *history) bool { return h.last < at })
	return seen
}

// wentOnAfter reports whether a tenant shows that senders got through after a moment. One that has taken an absent one's place
// since then does not. It was chosen because it writes, as the few that write straight to a node do in any outage.
func (h *history) wentOnAfter(moment time.Duration) bool {
	return h.last > moment && !(h.standIn && h.first > moment)
}
