package promengine

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/query/raw"
)

// source is the engine's storage for one run of a query.
type source struct {
	storage.LabelQuerier // never used by the engine

	// ctx is for the functions, to which the engine gives none.
	ctx context.Context
	// opened, if set, is called before the first selection.
	opened func()
	// The engine makes the same selections in the same order on every run.
	known []Selection
	data  []Data
	// more fetches the selections that depend on data, which only the function info makes.
	more func(Selection) (Data, error)

	sets []*seriesSet
}

func (s *source) Querier(int64, int64) (storage.Querier, error) {
	if s.opened != nil {
		s.opened()
	}
	return s, nil
}

func (s *source) Close() error { return nil }

func (s *source) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{source: s, index: len(s.sets), selection: Selection{Matchers: matchers, MinT: hints.Start, MaxT: hints.End}}
	s.sets = append(s.sets, set)
	return set
}

// seriesSet is the series of a selector, or the rows of a plan.
type seriesSet struct {
	source    *source
	index     int
	selection Selection

	series []storage.Series
	taken  int
	err    error

	hasPairs bool
	// The engine evaluates one series after another, so only the windows of the current one are kept decoded.
	current labels.Labels
	windows *raw.Windows
}

func (set *seriesSet) load() ([]storage.Series, error) {
	s := set.source
	if set.index >= len(s.known) {
		data, err := s.more(set.selection)
		if err != nil {
			return nil, err
		}
		return raw.Join(data.Batches)
	}
	if known := s.known[set.index]; len(s.data[set.index].Rows) > 0 {
		return raw.FromRows(s.data[set.index].Rows, known.Grid), nil
	}
	return raw.Join(s.data[set.index].Batches)
}

func (set *seriesSet) Next() bool {
	if set.taken == 0 {
		set.series, set.err = set.load()
		set.hasPairs = slices.ContainsFunc(set.series, raw.IsPair)
	}
	set.taken++
	return set.taken <= len(set.series)
}

func (set *seriesSet) At() storage.Series                { return set.series[set.taken-1] }
func (set *seriesSet) Err() error                        { return set.err }
func (set *seriesSet) Warnings() annotations.Annotations { return nil }
