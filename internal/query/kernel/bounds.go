package kernel

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/harborlight/tidemark/internal/codec/simd"
)

// bounds are the points of one step's window, as a slice's are.
type bounds struct{ lo, hi int32 }

// fewSteps are too few for anything that is done to all steps together to be worth its start.
const fewSteps = 4

// fewToWalk steps and points together are gone through more quickly than vectors are set up.
const fewToWalk = 24

// spareBounds is the room after the bounds that the loops which find them may overwrite.
const spareBounds = 16

// findBounds finds the points of every window. A target's series have the same times and lie side by side, so often the
// last series' will do.
func (s *WindowEvaluator) findBounds() {
	// mostRemembered is the points of a day, at 15 s.
	const mostRemembered = 6000
	g := s.grid
	if g == s.boundedGrid && bytesOf(s.t) == bytesOf(s.boundedTimes) {
		return
	}
	s.stretching.isOfTimesAlone = false
	s.bounds = slices.Grow(s.bounds[:0], g.Count+spareBounds)[:g.Count]
	end, width := g.Start-s.window.Offset, s.window.Range
	if isShort := g.Step > 1 && g.Step < (math.MaxInt32-width)/int64(g.Count+spareBounds); !isShort || g.Count <= fewSteps || g.Count+len(s.t) <= fewToWalk {
		walkPoints(s.bounds, s.t, end, g.Step, width)
	} else if !boundVectors(s.level, s.bounds, s.t, &s.indexes, end, g.Step, width) {
		placePoints(s.bounds, s.t, end, g.Step, width)
	}
	s.boundedGrid = Grid{}
	if g.Count > fewSteps && len(s.t) <= mostRemembered {
		s.boundedGrid, s.boundedTimes = g, append(s.boundedTimes[:0], s.t...)
	}
}

// bytesOf lets times be compared as text is, in vectors.
func bytesOf(t []int64) string {
	return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(t))), 8*len(t))
}

// walkPoints fills the bounds of windows of some width, the first of which has some end.
func walkPoints(all []bounds, t []int64, end, step, width int64) {
	lo, hi := 0, 0
	for i := range all {
		lo = indexAfter(t, lo, end-width)
		hi = indexAfter(t, max(lo, hi), end)
		all[i] = bounds{int32(lo), int32(hi)}
		end += step
	}
}

// indexAfter moves i on to the first point after a time.
func indexAfter(t []int64, i int, at int64) int {
	for uint(i) < uint(len(t)) && t[i] <= at {
		i++
	}
	return i
}

// placePoints is walkPoints without its branches, which the processor guesses wrongly at every other step if the times are
// uneven. It works out at which steps each point enters and leaves the window. The steps must last under 2^32 ms in all,
// and all needs room for one more.
func placePoints(all []bounds, t []int64, end, step, width int64) {
	all = all[:len(all)+1]
	clear(all)
	inverse, beyond := math.MaxUint64/uint64(step)+1, int64(len(all)-1)*step
	for i, at := range t {
		at += step - 1 - end
		enters, _ := bits.Mul64(uint64(min(max(at, 0), beyond)), inverse)
		leaves, _ := bits.Mul64(uint64(min(max(at+width, 0), beyond)), inverse)
		all[enters].hi, all[leaves].lo = int32(i+1), int32(i+1)
	}
	var lo, hi int32
	for i, b := range all {
		lo, hi = max(lo, b.lo), max(hi, b.hi)
		all[i] = bounds{lo, hi}
	}
}

// ends holds the first and the last of each window's times or values. An empty window has some other point's.
type ends[T int64 | float64] struct{ firsts, lasts []T }

// pick fills the ends from a column, which is not empty.
func (e *ends[T]) pick(level simd.Level, column []T, all []bounds) {
	if cap(e.firsts) < len(all) {
		both := make([]T, 2*len(all))
		e.firsts, e.lasts = both[:len(all):len(all)], both[len(all):]
	}
	firsts, lasts := e.firsts[:len(all)], e.lasts[:len(all)]
	i := pickVectors(level, unsafe.Pointer(&firsts[0]), unsafe.Pointer(&lasts[0]), unsafe.Pointer(&column[0]), len(column), all)
	for ; i < len(all); i++ {
		firsts[i], lasts[i] = column[min(int(all[i].lo), len(column)-1)], column[max(all[i].hi-1, 0)]
	}
}
