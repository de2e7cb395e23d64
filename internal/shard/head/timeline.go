package head

import (
	"math/bits"
	"slices"
)

// A timeline is the timestamps of a segment, for every series that has had just those, or the first few of them.
//
// Timelines only grow, so a position means the same times for as long as the head lives. A series whose next time is
// not its timeline's moves to a fork: a copy of the part that it has had. Its neighbours, which mostly part ways in the
// same place, find that fork and join it. At worst each segment has a timeline of its own.
type timeline struct {
	steps column // from each time to the next, beginning at 0
	last  int64
	// It began with the first inherited times of its parent. The high bits of that number say more, which keeps this at 48 bytes.
	parent    uint32
	inherited uint16
	count     uint16
}

const (
	// disordered says that some time of a timeline is before the one that it follows.
	disordered = 1 << 15
	// Once such a timeline is full, its lead says that no time is 1<<lead or more after the last. Until then the lead is 0.
	leadShift, mostLead = 9, 63
	inheritedMask       = 1<<leadShift - 1
	_                   = uint(inheritedMask - segmentPoints)
)

// endsBefore reports whether all of a timeline's times are surely before t.
func (tl *timeline) endsBefore(t int64) bool {
	if tl.last >= t || tl.inherited&disordered == 0 {
		return tl.last < t
	}
	lead := tl.inherited >> leadShift & mostLead
	return lead > 0 && uint64(t-tl.last) >= 1<<lead
}

// noteLead lets readers pass over a disordered segment that is full. Otherwise each read-back of a sender that delivers out
// of order would decode all of its head, and its points would get dearer for as long as it sends.
func (h *Head) noteLead(tl *timeline) {
	var times [segmentPoints]int64
	h.buf = pad(h.appendColumn(h.buf[:0], &tl.steps))
	decodeTimes(times[:], h.buf, len(h.buf)-padding)
	if lead := max(1, bits.Len64(uint64(slices.Max(times[:])-tl.last))); lead <= mostLead {
		tl.inherited |= uint16(lead) << leadShift
	}
}

// forkBits sizes the table of recent forks. A sender such as cAdvisor goes through all its containers, each with a time of its
// own, for one metric after another.
const forkBits = 9

// advance adds a timestamp to a series' segment.
func (h *Head) advance(s *series, t int64) {
	if s.count == 0 {
		s.timeline = h.fork(0, 0, t)
	} else if tl := h.timelines.At(s.timeline); tl.count == s.count {
		h.addTime(tl, t)
	} else if h.timeAt(s.timeline, tl, s.count) != t {
		s.timeline = h.fork(s.timeline, s.count, t)
	}
	s.count++
}

func (h *Head) addTime(tl *timeline, t int64) {
	if t < tl.last {
		tl.inherited |= disordered
	}
	h.addInteger(&tl.steps, t-tl.last)
	tl.last = t
	if tl.count++; tl.count == segmentPoints && tl.inherited&disordered != 0 {
		h.noteLead(tl)
	}
}

func (h *Head) timeAt(number uint32, tl *timeline, i uint16) int64 {
	switch tl.count - i {
	case 1:
		return tl.last
	case 2:
		return tl.last - tl.steps.integer
	}
	return h.timesOf(number, i+1)[i]
}

// timesOf returns the first times of a timeline, which are valid until the next call.
func (h *Head) timesOf(number uint32, count uint16) []int64 {
	if h.decoded != number || len(h.times) < int(count) {
		tl := h.timelines.At(number)
		h.buf = pad(h.appendColumn(h.buf[:0], &tl.steps))
		h.times = append(h.times[:0], make([]int64, tl.count)...)
		decodeTimes(h.times, h.buf, len(h.buf)-padding)
		h.decoded = number
	}
	return h.times[:count]
}

// fork returns a timeline that begins with the first times of another, and then t.
func (h *Head) fork(parent uint32, inherited uint16, t int64) uint32 {
	if h.forks == nil {
		h.forks = new([1 << forkBits]uint32)
	}
	const odd = 0x9e3779b97f4a7c15
	recent := &h.forks[(uint64(t)+uint64(parent)<<32+uint64(inherited)<<22)*odd>>(64-forkBits)]
	if *recent < h.timelines.Len() {
		if tl := h.timelines.At(*recent); tl.parent == parent && tl.inherited&inheritedMask == inherited && h.timeAt(*recent, tl, inherited) == t {
			return *recent
		}
	}
	*recent = h.timelines.Len()
	h.timelines.Grow(h.pool, *recent+1)
	tl := h.timelines.At(*recent)
	tl.parent, tl.inherited = parent, inherited
	if inherited > 0 {
		for _, earlier := range h.timesOf(parent, inherited) {
			h.addTime(tl, earlier)
		}
	}
	h.addTime(tl, t)
	return *recent
}
