package pair

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// A reload that changes a target's labels ends its UpMetric and begins another, in one server after the other. Meanwhile each
// UpMetric has a half of its own that speaks, and every series would show under both labels. But an UpMetric that replaces
// another is the same target. So while a more preferred half scrapes it under one set of labels, a half's scrapes under the
// other are *overruled*, and read as stale markers.
//
// That lasts only for as long as a step can see the reload, which is a little less than sureHistory.

// An overruling says that the halves after one are overruled from a time until just before another.
type overruling struct {
	by          uint64
	from, until int64
}

// A reload is what an UpMetric knows of those that it has replaced, or that have replaced it.
type reload struct {
	overrulings []overruling
	// own has all its Sightings, and others has theirs.
	own, others []Sighting
}

// MayBeReloaded reports whether the witness is an UpMetric that begins or ends, and is quick enough to be overruled.
func (w Witness) MayBeReloaded() bool {
	return w.isUp && len(w.changes) > 0 && (w.pace() <= slowestFollowed || w.pace() == unknown)
}

// pace is the shortest time between two of a half's scrapes.
func (w Witness) pace() int64 {
	pace := int64(unknown)
	for i := 1; i < len(w.Seen); i++ {
		if a, b := w.Seen[i-1], w.Seen[i]; a.Sender == b.Sender && !b.Ends && !a.Ends {
			pace = min(pace, b.T-a.T)
		}
	}
	return pace
}

// NoteReloads returns some witnesses of one job and instance without the scrapes that are overruled.
func NoteReloads(all []Witness) []Witness {
	var changing []int
	for i, w := range all {
		if w.MayBeReloaded() {
			changing = append(changing, i)
		}
	}
	if len(changing) < 2 {
		return all
	}
	noted := slices.Clone(all)
	for _, i := range changing {
		r := &reload{own: all[i].Seen}
		for _, j := range changing {
			if found := all[i].overruledBy(all[j]); i != j && found != nil {
				r.overrulings, r.others = append(r.overrulings, found...), append(r.others, all[j].Seen...)
			}
		}
		if r.overrulings != nil {
			noted[i].reload = r
			noted[i].Seen = slices.DeleteFunc(slices.Clone(r.own), func(s Sighting) bool { return r.overrules(s.Sender, s.T) })
		}
	}
	return noted
}

// overruledBy lists the times at which some half scrapes another UpMetric, just after any half has put one in the other's place.
func (w Witness) overruledBy(other Witness) (found []overruling) {
	for _, own := range w.changes {
		for _, theirs := range other.changes {
			if own.Sender != theirs.Sender || own.Ends == theirs.Ends {
				continue
			}
			ended, marker := w, own
			if theirs.Ends {
				ended, marker = other, theirs
			}
			// The new target's first scrape comes within an interval of the reload, and so does the old one's marker.
			first, from, pace := min(own.T, theirs.T), max(own.T, theirs.T), ended.paceBefore(marker)
			if pace <= slowestFollowed && from-first <= 2*pace {
				found = w.appendOverrulings(found, other, Span{from, first + sureHistory - pace*5/4}, pace)
			}
		}
	}
	return found
}

// paceBefore is the gap between a half's last two scrapes before its stale marker.
func (w Witness) paceBefore(marker Sighting) int64 {
	at, ok := slices.BinarySearchFunc(w.Seen, marker, Sighting.compare)
	if !ok || at < 2 || w.Seen[at-2].Sender != marker.Sender {
		return unknown
	}
	return w.Seen[at-1].T - w.Seen[at-2].T
}

// appendOverrulings adds one for each of another UpMetric's scrapes. It ends once that half is overdue, or scrapes this one.
func (w Witness) appendOverrulings(found []overruling, other Witness, within Span, pace int64) []overruling {
	for _, s := range other.Seen {
		o := overruling{s.Sender, max(s.T, within.MinT), min(s.T+pace*3/2, within.MaxT)}
		if s.Ends || o.from >= o.until {
			continue
		}
		next, _ := slices.BinarySearchFunc(w.Seen, s, Sighting.compare)
		for ; next < len(w.Seen) && w.Seen[next].Sender == s.Sender && w.Seen[next].T < o.until; next++ {
			if !w.Seen[next].Ends {
				o.until = w.Seen[next].T
			}
		}
		if o.from < o.until {
			found = append(found, o)
		}
	}
	return found
}

func (r *reload) overrules(sender uint64, t int64) bool {
	return slices.ContainsFunc(r.overrulings, func(o overruling) bool { return o.by < sender && o.from <= t && t < o.until })
}

// Overrule ends the series in the halves that a reload of its target has overruled. It takes the results of NoteReloads, and must
// come before any choice. A series that keeps its labels through the reload, as one with honor_labels may, stays as it is.
func (p *Pair) Overrule(all []Witness) {
	for _, w := range all {
		if w.reload == nil || !p.hasAny(w.reload.own) || p.hasAny(w.reload.others) {
			continue
		}
		for rank := range p.halves {
			p.halves[rank].overrule(w.reload)
		}
		p.order, p.changes = p.order[:0], nil
		p.stamps.reset()
		p.surveyed.isDone, p.union.isDone, p.prepared = false, false, false
	}
}

// hasAny reports whether the series has a point of one of some scrapes.
func (p *Pair) hasAny(seen []Sighting) bool {
	return slices.ContainsFunc(seen, func(s Sighting) bool {
		h := p.halfOf(s.Sender)
		return !s.Ends && h != nil && h.has(s.T) && !h.isMarker(countBefore(h.stored.T, s.T))
	})
}

// overrule drops the half's points that are overruled, and gives it a stale marker wherever that begins.
func (h *half) overrule(r *reload) {
	var kept chunk.Points
	var failures []bool
	for i, t := range h.stored.T {
		if r.overrules(h.sender, t) {
			continue
		}
		next, end := int64(math.MaxInt64), int64(math.MaxInt64)
		if i+1 < h.stored.Len() {
			next = h.stored.T[i+1]
		}
		for _, o := range r.overrulings {
			if o.by < h.sender && t < o.from && o.from <= next {
				end = min(end, o.from)
			}
		}
		copyPoint(&kept, &h.stored, i)
		failures = append(failures, h.learnedFailures != nil && h.learnedFailures[i])
		if end != math.MaxInt64 && !h.isMarker(i) {
			kept.AddFloat(end, staleMarker())
			failures = append(failures, false)
		}
	}
	if h.stored, h.streak = kept, (streak{}); h.learnedFailures != nil {
		h.learnedFailures = failures
	}
}

func (h *half) isMarker(at int) bool { return value.IsStaleNaN(valueAt(&h.stored, at)) }
