package intake

import (
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A sorter groups a request's series by partition. A series that the request names several times is merged, so that it
// appears once in each partition. Points keep their order, because of two with the same timestamp the first is kept.
//
// A map of slices would do, but would allocate for every request. The sorter is a counting sort with its own hash
// table, and reuses its memory.
type sorter struct {
	// sorted holds the series of partitions[0], then those of partitions[1], and so on.
	sorted     []model.Series
	partitions []model.Partition
	ends       []int32 // indexed by partition: where its series end in sorted

	pieces     []piece
	table      []int32 // open addressing: 1 + the last piece of a series and partition
	points     []model.Point
	histograms []model.Histogram
}

// A piece is some of the points of one series that go to one partition.
type piece struct {
	model.Series
	partition model.Partition
	next      int32 // the series' following piece for that partition, or 0
	follows   bool
}

func (s *sorter) sort(hasher model.Hasher, layout tenant.Layout, batch []model.Series) {
	s.pieces = slices.Grow(s.pieces[:0], len(batch))
	for _, whole := range batch {
		whole.ID = hasher.ID(whole.Labels)
		s.cut(layout, whole)
	}
	s.arrange()
}

// arrange builds sorted, partitions and ends from pieces.
func (s *sorter) arrange() {
	for _, p := range s.partitions {
		s.ends[p] = 0
	}
	s.partitions = s.partitions[:0]
	s.points = s.points[:0]
	s.histograms = s.histograms[:0]
	s.link()
	total := int32(0)
	for _, p := range s.partitions {
		s.ends[p], total = total, total+s.ends[p]
	}
	s.sorted = slices.Grow(s.sorted[:0], int(total))[:total]
	for i := range s.pieces {
		if p := &s.pieces[i]; !p.follows {
			s.sorted[s.ends[p.partition]] = s.join(p)
			s.ends[p.partition]++
		}
	}
}

// cut adds a series to pieces. It is one piece unless the tenant has been resharded, in which case each point's
// partition depends on its timestamp.
func (s *sorter) cut(layout tenant.Layout, whole model.Series) {
	if layout.Fixed() && len(whole.Points)+len(whole.Histograms) > 0 {
		s.pieces = append(s.pieces, piece{Series: whole, partition: layout.Route(whole.ID, 0)})
		return
	}
	for rest := whole.Points; len(rest) > 0; {
		p := layout.Route(whole.ID, rest[0].T)
		n := 1
		for n < len(rest) && layout.Route(whole.ID, rest[n].T) == p {
			n++
		}
		s.pieces = append(s.pieces, piece{Series: model.Series{ID: whole.ID, Labels: whole.Labels, Points: rest[:n]}, partition: p})
		rest = rest[n:]
	}
	for i, h := range whole.Histograms {
		one := model.Series{ID: whole.ID, Labels: whole.Labels, Histograms: whole.Histograms[i : i+1]}
		s.pieces = append(s.pieces, piece{Series: one, partition: layout.Route(whole.ID, h.T)})
	}
}

// link chains the pieces that have the same series and partition, and counts each partition's series in ends.
func (s *sorter) link() {
	size := 2 << bits.Len(uint(len(s.pieces)))
	s.table = slices.Grow(s.table[:0], size)[:size]
	clear(s.table)
	for i := range s.pieces {
		p := &s.pieces[i]
		slot := int(p.ID.Lo) & (size - 1)
		for ; s.table[slot] != 0; slot = (slot + 1) & (size - 1) {
			if last := &s.pieces[s.table[slot]-1]; last.ID == p.ID && last.partition == p.partition {
				last.next = int32(i)
				p.follows = true
				break
			}
		}
		s.table[slot] = int32(i + 1)
		if p.follows {
			continue
		}
		if missing := int(p.partition) + 1 - len(s.ends); missing > 0 {
			s.ends = append(s.ends, make([]int32, missing)...)
		}
		s.ends[p.partition]++
		if s.ends[p.partition] == 1 {
			s.partitions = append(s.partitions, p.partition)
		}
	}
}

// join returns the series that a chain of pieces makes.
func (s *sorter) join(p *piece) model.Series {
	joined := p.Series
	if p.next == 0 {
		return joined
	}
	points := len(s.points)
	histograms := len(s.histograms)
	for ; ; p = &s.pieces[p.next] {
		s.points = append(s.points, p.Points...)
		s.histograms = append(s.histograms, p.Histograms...)
		if p.next == 0 {
			joined.Points = s.points[points:]
			joined.Histograms = s.histograms[histograms:]
			return joined
		}
	}
}
