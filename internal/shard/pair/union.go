package pair

import (
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// several takes the place of a half's rank for a time that more than one has sent.
const several = -1

// A union has each time of a pair that isPlain once, with the preferred half's value if both have sent it. One merge
// thus answers all that is asked about a target that stamps its own points.
type union struct {
	isDone bool
	chunk.Points
	// senders has the rank of the half that has sent each point.
	senders []int32
	// disputed counts the points up to the last for which the halves have different values.
	disputed int
}

// isPlain reports whether there are two halves, with only live floats.
func (p *Pair) isPlain() bool {
	return len(p.halves) == 2 && len(p.halves[0].stored.H)+len(p.halves[1].stored.H) == 0 && p.survey().isAllLive
}

func (p *Pair) united() *union {
	if !p.union.isDone {
		p.union.merge(&p.halves[0].stored, &p.halves[1].stored)
	}
	return &p.union
}

func (u *union) merge(a, b *chunk.Points) {
	most := a.Len() + b.Len()
	times, values, senders := slices.Grow(u.T[:0], most)[:most], slices.Grow(u.V[:0], most)[:most], slices.Grow(u.senders[:0], most)[:most]
	aT, aV, bT, bV := a.T, a.V[:len(a.T)], b.T, b.V[:len(b.T)]
	n, i, j := 0, 0, 0
	for u.disputed = 0; i < len(aT) && j < len(bT); n++ {
		switch {
		case aT[i] == bT[j]:
			if math.Float64bits(aV[i]) != math.Float64bits(bV[j]) {
				u.disputed = n + 1
			}
			times[n], values[n], senders[n] = aT[i], aV[i], several
			i, j = i+1, j+1
		case aT[i] < bT[j]:
			times[n], values[n], senders[n] = aT[i], aV[i], 0
			i++
		default:
			times[n], values[n], senders[n] = bT[j], bV[j], 1
			j++
		}
	}
	u.T, u.V = append(append(times[:n], aT[i:]...), bT[j:]...), append(append(values[:n], aV[i:]...), bV[j:]...)
	for u.senders = senders[:len(u.T)]; n < len(u.T); n++ {
		u.senders[n] = int32(oneIf(j < len(bT)))
	}
	u.isDone = true
}
