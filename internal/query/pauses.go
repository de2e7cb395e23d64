package query

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/model"
)

// A pause is a window of a recording rule in which a series' deltas add up to nothing, though its last ones do not, as when
// the group is faster than the sender. It is to get neither a point nor a stale marker. The recorded series then goes on
// showing its last change, as its input does. An answer has -0 for a pause, which is also right for whoever takes it for 0.

// IsPause reports whether a sample of this expression's result is a pause.
func (p *Prepared) IsPause(s promql.Sample) bool {
	zero := zeroOf(&s.F, s.H)
	return zero != nil && math.Signbit(*zero) && p.recording != nil && isMarked(s.Metric)
}

func isMarked(ls labels.Labels) bool { return ls.Get(model.TemporalityLabel) == model.Delta }

// zeroOf returns the number whose sign tells a pause, or nil unless the sample is 0 or an empty histogram.
func zeroOf(f *float64, h *histogram.FloatHistogram) *float64 {
	switch {
	case h == nil && *f == 0:
		return f
	case h != nil && h.Count == 0 && h.Sum == 0:
		return &h.Sum
	}
	return nil
}

// A seriesAt is one window of a series, which is known by the hash of its labels.
type seriesAt struct {
	series uint64
	t      int64
}

// markPauses gives each zero among a rule's sums its sign. samples is what its expression gives as it is written.
func markPauses(sums, samples parser.Value) {
	showsAChange := map[seriesAt]bool{}
	eachDelta(samples, func(at seriesAt, zero *float64) { showsAChange[at] = zero == nil })
	eachDelta(sums, func(at seriesAt, zero *float64) {
		switch {
		case zero == nil:
		case showsAChange[at]:
			*zero = math.Copysign(0, -1)
		default:
			*zero = 0
		}
	})
}

// eachDelta visits each sample that is marked as a delta, with its zeroOf.
func eachDelta(v parser.Value, visit func(at seriesAt, zero *float64)) {
	vector, _ := v.(promql.Vector)
	for i, s := range vector {
		if isMarked(s.Metric) {
			visit(seriesAt{s.Metric.Hash(), s.T}, ownZeroOf(&vector[i].F, &vector[i].H))
		}
	}
	matrix, _ := v.(promql.Matrix)
	for _, s := range matrix {
		if !isMarked(s.Metric) {
			continue
		}
		series := s.Metric.Hash()
		for i, p := range s.Floats {
			visit(seriesAt{series, p.T}, zeroOf(&s.Floats[i].F, nil))
		}
		for i, p := range s.Histograms {
			visit(seriesAt{series, p.T}, ownZeroOf(nil, &s.Histograms[i].H))
		}
	}
}

// ownZeroOf is zeroOf for a caller that may change it. It copies an empty histogram, which several steps may share.
func ownZeroOf(f *float64, h **histogram.FloatHistogram) *float64 {
	if *h != nil && (*h).Count == 0 {
		*h = (*h).Copy()
	}
	return zeroOf(f, *h)
}
