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
	// IsSample says that there are more siblings. passing then has, by scrape, the longest-lived one that the scrape has not changed.
	IsSample bool
	passing  map[junction]*Lineage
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

func (l *Lineage) join(other *Lineage) {
	if l.whole() != other.whole() {
		l.whole().partOf = other.whole()
	}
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
	stamped := stampedJunctions(changing, begins)
	own := make([]Lineage, len(changing))
	for i, w := range changing {
		own[i].ID = i + 1
		for _, c := range w.changes {
			at := junction{c.Sender, c.T}
			if other := s.lineages[at]; other != nil {
				own[i].join(other)
			} else if _, isStamped := stamped[at]; isStamped || (begins[at] && ends[at]) {
				s.lineages[at] = &own[i]
			}
		}
	}
	for at, other := range stamped {
		l := s.lineages[at]
		if l.join(s.lineages[junction{at.sender, other}]); other < at.t {
			l.Seen = append(l.Seen, Sighting{Sender: at.sender, T: at.t, Ends: true, Lead: int32(at.t - other)})
		}
	}
	for i, w := range changing {
		l := own[i].whole()
		if l.Seen = append(l.Seen, w.Seen...); l != &own[i] {
			l.Seen, own[i].Seen = append(l.Seen, own[i].Seen...), nil
		}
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

// SampleIn is SiblingsIn for some of the series, which need not change. They may lack the one that a series replaces, but any that
// the same scrape has seen knows when the halves have reached the target.
func SampleIn(span Span, some []Witness) *Siblings {
	s := SiblingsIn(span, some)
	s.IsSample, s.passing = true, map[junction]*Lineage{}
	for i, w := range some {
		l := &Lineage{Witness: w.Between(span.MinT, span.MaxT), ID: len(some) + 1 + i}
		for _, seen := range l.Seen {
			at := junction{seen.Sender, seen.T}
			isChange := slices.ContainsFunc(l.changes, func(c Sighting) bool { return c.Sender == at.sender && c.T == at.t })
			if other := s.passing[at]; !isChange && (other == nil || len(other.Seen) < len(l.Seen)) {
				s.passing[at] = l
			}
		}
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

// LineageOf returns that of a series, or nil if it replaces none and is replaced by none. A sample may give another witness of the
// scrape that has changed the series, and nil only says that it has none.
func (s *Siblings) LineageOf(p *Pair, span Span) *Lineage {
	changes := p.changesBetween(span.MinT, span.MaxT)
	for _, witnesses := range []map[junction]*Lineage{s.passing, s.lineages} {
		for _, c := range changes {
			if l := witnesses[junction{c.Sender, c.T}]; l != nil {
				return l
			}
		}
	}
	return nil
}
