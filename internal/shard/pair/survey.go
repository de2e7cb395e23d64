package pair

import (
	"slices"

	"github.com/harborlight/tidemark/internal/codec/simd"
	"github.com/harborlight/tidemark/internal/model"
)

// gaps are the extremes of the times between neighbouring points.
type gaps struct{ shortest, longest int64 }

func noGaps() gaps { return gaps{shortest: unknown} }

// areEven reports whether the gaps differ by no more than jitter.
func (g *gaps) areEven() bool { return g.longest <= g.shortest+g.shortest/partsOfJitter }

func (g *gaps) include(times []int64) {
	shortest, longest := simd.Best().Steps(times)
	*g = gaps{min(g.shortest, shortest), max(g.longest, longest)}
}

// A survey is one quick look at all the stored points, which spares a healthy pair every slower one.
type survey struct {
	isDone bool
	gaps
	// isAllLive is true only if all stored points have the outcome live.
	isAllLive bool
}

func (p *Pair) survey() *survey {
	s := &p.surveyed
	if s.isDone {
		return s
	}
	*s = survey{isDone: true, gaps: noGaps(), isAllLive: true}
	for rank, stored := range p.Halves {
		s.include(stored.T)
		hasFailed := p.hasFailedFrom(&p.halves[rank], 0)
		if slices.ContainsFunc(stored.H, isStaleHistogram) || hasFailed || simd.Best().Numbers(stored.V) < stored.Len() {
			s.isAllLive = false
		}
	}
	return s
}

func isStaleHistogram(data []byte) bool { return data != nil && model.IsStaleHistogram(data) }
