package pipeline

import (
	"slices"

	prommodel "github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// NeededLabels names the labels of a series on which the result depends. It is nil if that may be any.
func (p *Pipeline) NeededLabels() []string {
	a := &p.Aggregation
	if !a.Reduces() || a.Without {
		return nil
	}
	needed := slices.Concat([]string{model.MetricName, prommodel.MetricTypeLabel, prommodel.MetricUnitLabel}, a.Labels)
	for _, s := range p.Stages {
		// The others must find out whether two series have become alike in all their labels.
		if j := s.Join; j != nil && !j.On.Without && (j.filters() || j.Kind == OneToOne) {
			needed = append(needed, j.On.Labels...)
		} else if s.Regroups() {
			return nil
		}
	}
	if slices.Contains(needed, model.HalfLabel) {
		return nil
	}
	return needed
}

// Series of one *class* have the same NeededLabels, so their rows go to the same group, and only the first's labels need
// be looked at. A kept selection numbers the classes from 1. Class 0 is that of series about which nothing is known.

// A place is where the rows of a class go.
type place struct {
	class  uint32
	number int32 // of the group
	shared uint8 // 0 for the worker's own aggregator, or else one more than the index of a shared one
	isSet  bool
}

// mostPlaces is enough for few groups in any order, and for many whose series come together, as a pod's do.
const mostPlaces = 256

// knownPlace returns nil unless a row of the series in hand's class has reached the result.
func (w *Worker) knownPlace() *place {
	if w.class == 0 || w.places == nil {
		return nil
	}
	if p := &w.places[w.class%mostPlaces]; p.class == w.class {
		return p
	}
	return nil
}

func (w *Worker) addAt(to *place, a kernel.Aggregator, l model.Labels, row []float64) error {
	if w.class == 0 {
		return a.Add(l, row)
	}
	groups := a.(kernel.Numbered)
	if !to.isSet {
		if w.places == nil {
			w.places = make([]place, mostPlaces)
		}
		to.number, to.isSet = groups.Number(l), true
		w.places[w.class%mostPlaces] = *to
	}
	return groups.AddTo(to.number, row)
}
