package pair

import "slices"

// A series that begins in a half which does not speak is shown from that half's next scrape. If the half stops first, and the
// speaker never has the series, it is an *orphan*. It is then shown once that scrape is overdue, as its own server shows it.
// But an orphan that replaces a sibling is a label that has flapped, and would stand beside the speaker's series.

// Orphans returns the spans in which Adopt needs the series' siblings. It must follow SetScrapes.
func (p *Pair) Orphans(changes []int64) (spans []Span) {
	for _, t := range changes {
		if _, ok := p.orphanAt(t); ok {
			spans = append(spans, Span{t, t})
		}
	}
	return spans
}

// Adopt has the orphan of a span shown, unless it replaces one of its siblings.
func (p *Pair) Adopt(span Span, siblings *Siblings) {
	if at, ok := p.orphanAt(span.MinT); ok && siblings.LineageOf(p, span) == nil {
		p.adopted = append(p.adopted, at)
	}
}

func (p *Pair) orphanAt(t int64) (_ place, ok bool) {
	rank := slices.IndexFunc(p.halves, func(h half) bool { return h.has(t) })
	if rank < 0 {
		return place{}, false
	}
	at := place{t, int32(rank), int32(countBefore(p.halves[rank].stored.T, t))}
	s, ok := p.scrapeOf(at)
	if !ok || s.overdueAt() > t+sureHistory || !p.begins(at) || !p.isUnsettled(at) {
		return at, false
	}
	scrapes := p.target.scrapes.halves[s.half].stored.T
	hasStopped := countUntil(scrapes, s.overdueAt()) == int(s.at)+1
	isAlone := p.Count(t-s.interval) == p.Count(s.overdueAt()+1)+1
	return at, hasStopped && isAlone && p.target.nextSpoken(t) <= s.overdueAt()
}
