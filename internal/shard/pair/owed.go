package pair

import (
	"cmp"
	"math"
	"slices"
)

// A series that only one scrape has seen, and whose speaker never had its turn, is *owed*: the speaker might have seen it too,
// and paged. It is shown from the takeover until its half's next scrape. For that time its Siblings are held as that
// scrape found them: none begins or ends. So no series stands beside the one that replaces it, and none is owed whose
// siblings are not known. One that a hold hides altogether is owed in its turn.

// longestChain is how long after a takeover series can be owed, one after the other.
const longestChain = History

// A hold shows an owed series from one time until just before another. The changes that are reported from the series'
// stale marker on take effect at its end.
type hold struct {
	sender              uint64
	marker, from, until int64
}

// heldUntil returns the end of the holds that put off a change which is reported at some time.
func heldUntil(holds []hold, reportedAt int64) int64 {
	until := int64(math.MinInt64)
	for _, h := range holds {
		if h.marker <= reportedAt && reportedAt < h.until {
			until = max(until, h.until)
		}
	}
	return until
}

// A Span is the time from MinT to MaxT, both included.
type Span struct{ MinT, MaxT int64 }

// TakeoversNear returns the spans around takeovers in which a hold could put off one of some Changes. It must follow SetScrapes.
func (p *Pair) TakeoversNear(changes []int64) (spans []Span) {
	for _, at := range p.target.takeovers {
		s := p.target.scrapeAt(p.target.lastSpoken(place{t: at}))
		if s.isSlow() {
			continue
		}
		span := Span{at - 3*s.interval, at + longestChain + 2*s.interval}
		if slices.ContainsFunc(changes, func(t int64) bool { return span.MinT <= t && t <= span.MaxT }) {
			spans = append(spans, span)
		}
	}
	return spans
}

// A glimpse is a series that one scrape has begun, and the next has ended.
type glimpse struct {
	first, marker scrape
	of            *Witness
}

// Hold works out the holds in one of TakeoversNear, from the series' siblings there.
func (p *Pair) Hold(span Span, siblings *Siblings) {
	own := p.AsWitness(nil, span.MinT, span.MaxT)
	glimpses := p.target.appendGlimpses(nil, &own)
	for i := range siblings.glimpses {
		glimpses = p.target.appendGlimpses(glimpses, &siblings.glimpses[i])
	}
	slices.SortFunc(glimpses, func(a, b glimpse) int { return cmp.Compare(a.first.t, b.first.t) })
	var holds []hold
	for _, g := range glimpses {
		h, isOwed := p.target.owes(g, heldUntil(holds, g.first.t))
		if !isOwed || h.until > span.MaxT {
			continue
		}
		if !slices.Contains(holds, h) {
			holds = append(holds, h)
		}
		if g.of == &own {
			p.owed = append(p.owed, h)
		}
	}
	p.holds = append(p.holds, holds...)
}

func (t *Scrapes) appendGlimpses(glimpses []glimpse, w *Witness) []glimpse {
	for i := 1; i < len(w.changes); i++ {
		began, ended := w.changes[i-1], w.changes[i]
		if !began.Begins || !ended.Ends || began.Sender != ended.Sender {
			continue
		}
		first, isKnown := t.find(began.Sender, began.T)
		if marker, ok := t.find(ended.Sender, ended.T); ok && isKnown && marker.at == first.at+1 {
			glimpses = append(glimpses, glimpse{first, marker, w})
		}
	}
	return glimpses
}

// owes returns the hold for a glimpse that would otherwise never be shown. Earlier holds put off its beginning until some time.
func (t *Scrapes) owes(g glimpse, heldUntil int64) (_ hold, isOwed bool) {
	interval, sender := g.first.interval, t.scrapes.halves[g.first.half].sender
	from := max(t.settlesAt(g.marker), heldUntil)
	hasWaited := t.waits(g.first) && t.lastSpoken(place{t: from - 1}).t < g.first.t+interval/2
	wasShown := slices.ContainsFunc(g.of.Seen, func(seen Sighting) bool {
		s, ok := t.find(seen.Sender, seen.T)
		return ok && !seen.Ends && seen.Sender != sender && g.first.t-interval < seen.T && seen.T < from && t.speaks(s.place)
	})
	// A later step has not read enough history to know that the series began.
	until := min(from+interval*3/2, g.first.t+History*3/2)
	times := t.scrapes.halves[g.first.half].stored.T
	if next := countUntil(times, from); next < len(times) {
		until = min(until, times[next])
	}
	return hold{sender, g.marker.t, from, until}, (hasWaited || heldUntil > g.first.t) && !wasShown && until > from
}

// owedAt returns the hold of the series, if it is owed at one of its stale markers.
func (p *Pair) owedAt(marker place) (_ hold, isOwed bool) {
	for _, h := range p.owed {
		if h.marker == marker.t && h.sender == p.halves[marker.half].sender {
			return h, true
		}
	}
	return hold{}, false
}
