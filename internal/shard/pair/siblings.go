package pair

import (
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

// A series' *siblings* are its target's other series of the metric. The one that it replaces is among them, so they are
// the least that it must know of. There may be very many. But they have the times of a few scrapes, and a series needs only
// their times, so they are digested once for all.

// Siblings is that digest for a span of time. It never changes.
type Siblings struct {
	// lineages has, by each scrape that has put one series in another's place, the series that such scrapes link.
	lineages map[junction]*Lineage
	// glimpses are those that some half has seen in only one scrape.
	glimpses []Witness
}

type junction struct {
	sender uint64
	t      int64
}

// A Lineage is one witness for all of some series that have replaced each other.
type Lineage struct {
	Witness
	// ID tells it from the others of its Siblings, and is not 0.
	ID int
	// partOf is set once it has been found to be linked with another.
	partOf *Lineage
}

func (l *Lineage) whole() *Lineage {
	for l.partOf != nil {
		if l.partOf.partOf != nil {
			l.partOf = l.partOf.partOf
		}
		l = l.partOf
	}
	return l
}

// ChangesFrom reports whether the witness begins or ends at some time or later. Other siblings are of no use.
func (w Witness) ChangesFrom(t int64) bool {
	return slices.ContainsFunc(w.changes, func(s Sighting) bool { return s.T >= t })
}

// AppendPattern appends what is equal for siblings of which one can stand for all.
func (w Witness) AppendPattern(b []byte) []byte {
	for _, s := range w.Seen {
		if b = codec.AppendVarints(b, int64(s.Sender), s.T); s.Ends {
			b = append(b, 1)
		} else {
			b = append(b, 0)
		}
	}
	return b
}

// SiblingsIn digests the series of one target's metric.
func SiblingsIn(span Span, all []Witness) *Siblings {
	s := &Siblings{lineages: map[junction]*Lineage{}}
	var changing []Witness
	begins, ends := map[junction]bool{}, map[junction]bool{}
	for _, w := range all {
		if w = w.Between(span.MinT, span.MaxT); len(w.changes) == 0 {
			continue
		}
		if changing = append(changing, w); w.isGlimpsed() {
			s.glimpses = append(s.glimpses, w)
		}
		for _, c := range w.changes {
			at := junction{c.Sender, c.T}
			begins[at], ends[at] = begins[at] || c.Begins, ends[at] || c.Ends
		}
	}
	own := make([]Lineage, len(changing))
	for i, w := range changing {
		own[i].ID = i + 1
		for _, c := range w.changes {
			at := junction{c.Sender, c.T}
			if other := s.lineages[at]; other != nil && other.whole() != own[i].whole() {
				own[i].whole().partOf = other.whole()
			} else if other == nil && begins[at] && ends[at] {
				s.lineages[at] = &own[i]
			}
		}
	}
	for i, w := range changing {
		l := own[i].whole()
		l.Seen = append(l.Seen, w.Seen...)
	}
	for i := range own {
		slices.SortFunc(own[i].Seen, Sighting.compare)
		own[i].Seen = slices.Clone(slices.Compact(own[i].Seen))
	}
	for at, l := range s.lineages {
		s.lineages[at] = l.whole()
	}
	return s
}

func (w Witness) isGlimpsed() bool {
	for _, c := range w.changes {
		i := slices.Index(w.Seen, Sighting{Sender: c.Sender, T: c.T})
		if c.Begins && i >= 0 && i+1 < len(w.Seen) && w.Seen[i+1].Ends && w.Seen[i+1].Sender == c.Sender {
			return true
		}
	}
	return false
}

// LineageOf returns that of a series, or nil if it replaces none and is replaced by none.
func (s *Siblings) LineageOf(p *Pair, span Span) *Lineage {
	for _, c := range p.changesBetween(span.MinT, span.MaxT) {
		if l := s.lineages[junction{c.Sender, c.T}]; l != nil {
			return l
		}
	}
	return nil
}
