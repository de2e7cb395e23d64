package intake

import (
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/intake/variant"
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

	pieces []piece
	// cuts has what each piece holds, if the tenant has been resharded. Otherwise the pieces are the whole series.
	cuts       []model.Series
	table      []int32 // open addressing: 1 + the last piece of a series and partition
	points     []model.Point
	histograms []model.Histogram

	// variants is beside sorted, and ofPieces beside pieces. Both are empty unless sortWithVariants was called.
	variants variant.List
	ofPieces []variant.Stream
}

// A piece stands for some of the points of one series that go to one partition. It does not hold them, since a
// request's memory is seldom in the processor's cache, and every copy of its series shows in a profile.
type piece struct {
	id        model.SeriesID
	partition model.Partition
	follows   bool
	next      int32 // the series' following piece for that partition, or 0
}

func (s *sorter) sort(hasher model.Hasher, layout tenant.Layout, batch []model.Series) {
	s.sortWithVariants(hasher, layout, batch, false)
}

// sortWithVariants is sort for series that may come from a decoder which has attached variants.
func (s *sorter) sortWithVariants(hasher model.Hasher, layout tenant.Layout, batch []model.Series, attached bool) {
	s.pieces = slices.Grow(s.pieces[:0], len(batch))
	s.cuts, s.ofPieces = s.cuts[:0], s.ofPieces[:0]
	if !layout.Fixed() || slices.ContainsFunc(batch, hasNoPoints) {
		for _, whole := range batch {
			v := variant.Of(&whole)
			whole.ID = hasher.ID(whole.Labels)
			for s.cut(layout, whole); attached && len(s.ofPieces) < len(s.pieces); {
				s.ofPieces = append(s.ofPieces, v)
			}
		}
		s.arrange(s.cuts)
		return
	}
	ids := model.RequestHasher{Hasher: hasher}
	for i := range batch {
		id := ids.IDOf(&batch[i])
		s.pieces = append(s.pieces, piece{id: id, partition: layout.Route(id, 0)})
	}
	for i := 0; attached && i < len(batch); i++ {
		s.ofPieces = append(s.ofPieces, variant.Of(&batch[i]))
	}
	s.arrange(batch)
}

// checksum stands for the sorted series and their order.
func (s *sorter) checksum() (sum uint64) {
	for i := range s.sorted {
		sum = sum*31 + s.sorted[i].ID.Lo
	}
	return sum
}

func hasNoPoints(s model.Series) bool { return len(s.Points)+len(s.Histograms) == 0 }

// add appends a piece and what it holds.
func (s *sorter) add(part model.Series, p model.Partition) {
	s.pieces = append(s.pieces, piece{id: part.ID, partition: p})
	s.cuts = append(s.cuts, part)
}

// arrange builds sorted, partitions and ends from pieces. parts has what each piece holds.
func (s *sorter) arrange(parts []model.Series) {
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
	s.variants = variant.List{Series: s.variants.Series[:0]}
	if len(s.ofPieces) > 0 {
		s.variants.Series = slices.Grow(s.variants.Series, int(total))[:total]
	}
	for i := range s.pieces {
		if p := &s.pieces[i]; !p.follows {
			to := &s.sorted[s.ends[p.partition]]
			*to = parts[i]
			to.ID = p.id
			if p.next != 0 {
				s.join(to, parts, p.next)
			}
			if len(s.ofPieces) > 0 {
				if s.variants.Series[s.ends[p.partition]] = s.ofPieces[i]; p.next != 0 {
					s.mixVariants(int(s.ends[p.partition]), parts, int32(i))
				}
			}
			s.ends[p.partition]++
		}
	}
}

// mixVariants gives each point of a sorted series the variant of its piece, if the chain of those has several.
func (s *sorter) mixVariants(at int, parts []model.Series, first int32) {
	next := s.pieces[first].next
	for next != 0 && s.ofPieces[next] == s.ofPieces[first] {
		next = s.pieces[next].next
	}
	if next == 0 {
		return
	}
	var floats, histograms []variant.Stream
	for i, more := first, true; more; i, more = s.pieces[i].next, s.pieces[i].next != 0 {
		floats = append(floats, slices.Repeat(s.ofPieces[i:i+1], len(parts[i].Points))...)
		histograms = append(histograms, slices.Repeat(s.ofPieces[i:i+1], len(parts[i].Histograms))...)
	}
	s.variants.SetMixed(at, append(floats, histograms...))
}

// cut adds a series of a resharded tenant, for which each point's partition depends on its timestamp.
func (s *sorter) cut(layout tenant.Layout, whole model.Series) {
	for rest := whole.Points; len(rest) > 0; {
		p := layout.Route(whole.ID, rest[0].T)
		n := 1
		for n < len(rest) && layout.Route(whole.ID, rest[n].T) == p {
			n++
		}
		s.add(model.Series{ID: whole.ID, Labels: whole.Labels, Points: rest[:n]}, p)
		rest = rest[n:]
	}
	for i, h := range whole.Histograms {
		one := model.Series{ID: whole.ID, Labels: whole.Labels, Histograms: whole.Histograms[i : i+1]}
		s.add(one, layout.Route(whole.ID, h.T))
	}
}

// link chains the pieces that have the same series and partition, and counts each partition's series in ends.
func (s *sorter) link() {
	size := 2 << bits.Len(uint(len(s.pieces)))
	s.table = slices.Grow(s.table[:0], size)[:size]
	clear(s.table)
	for i := range s.pieces {
		p := &s.pieces[i]
		slot := int(p.id.Lo) & (size - 1)
		for ; s.table[slot] != 0; slot = (slot + 1) & (size - 1) {
			if last := &s.pieces[s.table[slot]-1]; last.id == p.id && last.partition == p.partition {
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

// join adds to a series the points of a chain of further pieces.
func (s *sorter) join(to *model.Series, parts []model.Series, next int32) {
	points := len(s.points)
	histograms := len(s.histograms)
	s.points = append(s.points, to.Points...)
	s.histograms = append(s.histograms, to.Histograms...)
	for ; next != 0; next = s.pieces[next].next {
		s.points = append(s.points, parts[next].Points...)
		s.histograms = append(s.histograms, parts[next].Histograms...)
	}
	to.Points = s.points[points:]
	to.Histograms = s.histograms[histograms:]
}
