package index

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/shard/arena"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A run is the numbers from start up to, but not including, end.
//
// A target's series come in one request, so they get consecutive docs, and most of their labels are the target's.
// Lists are therefore kept, and combined, as runs: a zone or a service costs a search one step for each host.
type run struct{ start, end uint32 }

// A list is ascending numbers. Each run is stored as a varint of twice its distance from the number before it. If that
// number ended a run of more than one, the varint is odd, and a second says how many more the earlier run had.
type list struct {
	count, last uint32
	// more is how many numbers the last run has after its first.
	more   uint32
	stored arena.Buffer
}

// add appends a number, which must be above the last. It reports whether the list is now worth a bookmark.
func (l *list) add(pool *slab.Pool, lists *arena.Arena, n uint32) (isBookmark bool) {
	if l.count > 0 && n == l.last+1 {
		l.more++
	} else {
		var buf [2 * binary.MaxVarintLen32]byte
		entry := binary.AppendUvarint(buf[:0], uint64(n-l.last)<<1|uint64(min(l.more, 1)))
		if l.more > 0 {
			entry = binary.AppendUvarint(entry, uint64(l.more))
		}
		before := l.stored
		lists.Append(pool, &l.stored, entry)
		l.more, isBookmark = 0, l.stored.HasNewLongPiece(before)
	}
	l.last = n
	l.count++
	return isBookmark
}

// appendRuns appends the runs of a list from a bookmark on, given the bytes that it has stored since, and its field more.
func appendRuns(dst []run, from bookmark, stored []byte, more uint32) []run {
	const usualBytesPerRun = 3
	dst = codec.Double(dst, len(stored)/usualBytesPerRun+1)
	var step uint64
	start, i := from.number, 0
	if from.stored.Empty() {
		if len(stored) == 0 {
			return dst
		}
		step, i = uvarintAt(stored, 0)
		start = uint32(step >> 1)
	}
	for i < len(stored) {
		last := start
		step, i = uvarintAt(stored, i)
		if step&1 != 0 {
			var further uint64
			further, i = uvarintAt(stored, i)
			last += uint32(further)
		}
		dst = append(dst, run{start, last + 1})
		start = last + uint32(step>>1)
	}
	return append(dst, run{start, start + more + 1})
}

// uvarintAt returns a varint and where the next begins. Unlike binary.Uvarint, it is small enough to be inlined.
func uvarintAt(b []byte, i int) (n uint64, next int) {
	for shift := 0; ; shift += 7 {
		c := b[i]
		i++
		n |= uint64(c&0x7f) << (shift & 63)
		if c < 0x80 {
			return n, i
		}
	}
}

func appendNumbers(dst []uint32, runs []run) []uint32 {
	dst = slices.Grow(dst, countNumbers(runs))
	for _, r := range runs {
		for n := r.start; n < r.end; n++ {
			dst = append(dst, n)
		}
	}
	return dst
}

func countNumbers(runs []run) (count int) {
	for _, r := range runs {
		count += int(r.end - r.start)
	}
	return count
}

// dropBefore removes the numbers below n from ascending runs.
func dropBefore(runs []run, n uint32) []run {
	ended := 0
	for ended < len(runs) && runs[ended].end <= n {
		ended++
	}
	if runs = slices.Delete(runs, 0, ended); len(runs) > 0 {
		runs[0].start = max(runs[0].start, n)
	}
	return runs
}

// intersect appends the numbers that are in both of two ascending sets of runs.
func intersect(dst, a, b []run) []run {
	for _, r := range a {
		for len(b) > 0 && b[0].end <= r.start {
			b = b[1:]
		}
		for _, other := range b {
			if other.start >= r.end {
				break
			}
			dst = append(dst, run{max(r.start, other.start), min(r.end, other.end)})
		}
	}
	return dst
}

// A runSorter puts runs that do not overlap in order. It keeps its buffer from one use to the next.
type runSorter struct {
	// edges has a bit for each number at which a run starts or ends, but not both.
	edges []uint64
}

// sort overwrites the runs, and may join those that touch.
func (s *runSorter) sort(runs []run) []run {
	byStart := func(a, b run) int { return cmp.Compare(a.start, b.start) }
	words := int(slices.MaxFunc(runs, byStart).end)/64 + 1
	if words > 16*len(runs) {
		slices.SortFunc(runs, byStart)
		return runs
	}
	s.edges = append(s.edges[:0], make([]uint64, words)...)
	for _, r := range runs {
		s.edges[r.start/64] ^= 1 << (r.start % 64)
		s.edges[r.end/64] ^= 1 << (r.end % 64)
	}
	runs = runs[:0]
	inside := false
	for i, word := range s.edges {
		for ; word != 0; word &= word - 1 {
			edge := uint32(64*i + bits.TrailingZeros64(word))
			if inside {
				runs[len(runs)-1].end = edge
			} else {
				runs = append(runs, run{start: edge})
			}
			inside = !inside
		}
	}
	return runs
}
