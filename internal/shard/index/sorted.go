package index

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	// leastUnsorted is how many values of a name are left to be tried one by one.
	leastUnsorted = 256
	// mostSortedAtOnce keeps what one search sorts for those after it to a few milliseconds.
	mostSortedAtOnce = 4096
)

// sortedNames has the values in order, of those names that have been searched by a prefix. Searches do the sorting, a
// part each, so it costs nothing to add a series, or to have a label that nobody asks for.
type sortedNames struct {
	byName sync.Map // of *sortedValues
	bytes  atomic.Int64
}

type sortedValues struct {
	sorting sync.Mutex
	current atomic.Pointer[sortedPairs]
}

// sortedPairs are all of a name's pairs that have numbers below end, in order of value. They never change.
type sortedPairs struct {
	pairs []uint32
	end   uint32
}

// unsorted returns how many of a name's values have yet to be sorted.
func (n *sortedNames) unsorted(name uint32, values int) int {
	if known, ok := n.byName.Load(name); ok {
		values -= len(known.(*sortedValues).current.Load().pairs)
	}
	return values
}

func (n *sortedNames) of(name uint32) *sortedValues {
	known, ok := n.byName.Load(name)
	if !ok {
		fresh := new(sortedValues)
		fresh.current.Store(new(sortedPairs))
		known, _ = n.byName.LoadOrStore(name, fresh)
	}
	return known.(*sortedValues)
}

// valueOf needs the lock.
func (e *version) valueOf(pair uint32) []byte {
	_, value, _, _ := e.textOf(pair).Next()
	return value
}

// withPrefix fills the empty dst, ascending, with the pairs of a name whose values begin with a prefix, and a few others.
// It may give up once it has the most that are of use, which are then in any order.
func (s *Search) withPrefix(ctx context.Context, dst []uint32, name uint32, prefix string, most int) ([]uint32, error) {
	v := s.view
	values := v.sorted.of(name)
	sorted := values.current.Load()
	s.listed = s.readRuns(s.listed[:0], name, sorted.end)
	unsorted := appendNumbers(dst, s.listed)
	if len(unsorted) > leastUnsorted && values.sorting.TryLock() {
		defer values.sorting.Unlock()
		if values.current.Load() == sorted {
			n := min(len(unsorted), mostSortedAtOnce)
			more, err := v.sortInto(ctx, sorted, unsorted[:n])
			if err != nil {
				return dst, err
			}
			values.current.Store(more)
			v.sorted.bytes.Add(4 * int64(n))
			sorted, unsorted = more, slices.Delete(unsorted, 0, n)
		}
	}
	dst = v.keepPossible(unsorted, prefix)
	found := sorted.pairs
	v.reading(func() {
		found = found[sort.Search(len(found), func(i int) bool { return string(v.valueOf(found[i])) >= prefix }):]
		found = found[:sort.Search(len(found), func(i int) bool { return !bytes.HasPrefix(v.valueOf(found[i]), []byte(prefix)) })]
	})
	if len(found) >= most {
		return append(dst, found[:most]...), nil
	}
	dst = slices.Insert(dst, 0, found...)
	slices.Sort(dst[:len(found)])
	return dst, nil
}

// sortInto returns a copy of some sorted pairs with the name's next ones among them.
func (v View) sortInto(ctx context.Context, old *sortedPairs, next []uint32) (*sortedPairs, error) {
	// A value is compared with a few dozen others, so few are handled in one hold of the lock.
	const valuesPerLock = 16
	type placed struct {
		pair  uint32
		after int32 // so many of the old
	}
	places := make([]placed, 0, len(next))
	for some := range slices.Chunk(next, valuesPerLock) {
		v.reading(func() {
			for _, pair := range some {
				value := v.valueOf(pair)
				added := placed{pair, int32(sort.Search(len(old.pairs), func(i int) bool { return bytes.Compare(v.valueOf(old.pairs[i]), value) > 0 }))}
				places = slices.Insert(places, sort.Search(len(places), func(i int) bool {
					return places[i].after > added.after || (places[i].after == added.after && bytes.Compare(v.valueOf(places[i].pair), value) > 0)
				}), added)
			}
		})
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	all, copied := make([]uint32, 0, len(old.pairs)+len(next)), int32(0)
	for _, p := range places {
		all, copied = append(append(all, old.pairs[copied:p.after]...), p.pair), p.after
	}
	return &sortedPairs{append(all, old.pairs[copied:]...), next[len(next)-1] + 1}, nil
}
