package kernel

import "sync"

// The states of groups were a tenth of all that a loaded node allocated, and a panel that allocates while the
// collector runs must help it. So they are cut from slabs, which are used again.

type slab [4096]float64

var spareSlabs = sync.Pool{New: func() any { return new(slab) }}

// slabs is the memory of one Aggregator. The zero value has none.
type slabs struct {
	taken []*slab
	free  []float64
}

// take returns n zeros, with no room to append more.
func (s *slabs) take(n int) []float64 {
	if n > len(slab{})/4 {
		return make([]float64, n)
	}
	if n > len(s.free) {
		next := spareSlabs.Get().(*slab)
		s.taken, s.free = append(s.taken, next), next[:]
	}
	values := s.free[:n:n]
	s.free = s.free[n:]
	clear(values)
	return values
}

func (s *slabs) release() {
	for _, taken := range s.taken {
		spareSlabs.Put(taken)
	}
	*s = slabs{}
}
