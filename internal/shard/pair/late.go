package pair

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
)

// A Delay is a time in which a rule's windows may have lacked a half's points, and so have ended at another half's.
// From is the first of those points, and Until the watermark as the last one came. Both are included.
type Delay struct{ From, Until int64 }

// Late lists a half's delays in order. It is never changed in place.
type Late []Delay

// mostDelays bounds a Late. Beyond that the oldest are joined, which can show a burst for longer, but never for less.
const mostDelays = 4

// With returns a Late that covers some more delays.
func (l Late) With(more ...Delay) Late {
	all := slices.Concat(l, more)
	slices.SortFunc(all, func(a, b Delay) int { return cmp.Compare(a.From, b.From) })
	joined := all[:0]
	for _, d := range all {
		if last := len(joined) - 1; last >= 0 && d.From <= joined[last].Until {
			joined[last].Until = max(joined[last].Until, d.Until)
		} else {
			joined = append(joined, d)
		}
	}
	if excess := len(joined) - mostDelays; excess > 0 {
		joined[excess].From = joined[0].From
		return joined[excess:]
	}
	return joined
}

// Append encodes l.
func (l Late) Append(b []byte) []byte {
	return codec.AppendList(b, l, func(b []byte, d Delay) []byte { return codec.AppendVarints(b, d.From, d.Until-d.From) })
}

// ReadLate reads what Append wrote.
func ReadLate(r *codec.Reader) Late {
	return codec.ReadList(r, func(r *codec.Reader) Delay {
		from := r.Varint()
		return Delay{From: from, Until: from + r.Varint()}
	})
}

// wasLateFor reports whether the window that ends at some time may have lacked the point, when a rule evaluated it.
func (r ref) wasLateFor(end int64) bool {
	return slices.ContainsFunc(r.late, func(d Delay) bool { return d.From <= r.time() && end <= d.Until })
}

// SetLate tells of the half that was added last. It is for rules: a graph has all its steps from the same points.
func (p *Pair) SetLate(l Late) { p.halves[len(p.halves)-1].late = l }

// Late returns what SetLate was told of a half.
func (p *Pair) Late(rank int) Late { return p.halves[rank].late }

// PassOver drops the points after some time of the halves that some senders have written, if another half was running then.
// It must come before any choice.
func (p *Pair) PassOver(senders []uint64, after int64) {
	standsIn := func(h half) bool {
		return !slices.Contains(senders, h.sender) && h.stored.Len() > 0 && h.stored.T[h.stored.Len()-1] >= Before(after, History)
	}
	if len(senders) == 0 || !slices.ContainsFunc(p.halves, standsIn) {
		return
	}
	for i := range p.halves {
		if h := &p.halves[i]; slices.Contains(senders, h.sender) {
			h.stored.Keep(0, countUntil(h.stored.T, after))
		}
	}
}
