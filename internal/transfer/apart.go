package transfer

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// origins has the source of each series of a part, by the hash of its labels in the cluster. Only blocks have an index that
// can be checked beforehand, so this is what keeps the series of a log or of a remote read apart.
type origins map[uint64]origin

type origin struct {
	hash uint64
	Span
}

// note returns an error if a series would share its new labels with another of the same time. One may follow another.
func (all origins) note(named labels.Labels, s *promql.Series) error {
	this := origin{s.Metric.Hash(), Span{math.MaxInt64, math.MinInt64}}
	cover := func(t int64, v float64) {
		if !value.IsStaleNaN(v) {
			this.Span = Span{min(this.MinT, t), max(this.MaxT, t)}
		}
	}
	for _, p := range s.Floats {
		cover(p.T, p.F)
	}
	for _, p := range s.Histograms {
		cover(p.T, p.H.Sum)
	}
	key := named.Hash()
	switch other, seen := all[key]; {
	case !seen:
	case other.hash == this.hash:
		this.Span = Span{min(this.MinT, other.MinT), max(this.MaxT, other.MaxT)}
	case this.MinT <= other.MaxT && other.MinT <= this.MaxT:
		return fmt.Errorf("two series would both become %v, since one has a label of --label already; "+
			"to keep them apart, delete the series that have been imported, and give --exported-labels", named)
	case this.MaxT < other.MaxT:
		return nil
	}
	all[key] = this
	return nil
}
