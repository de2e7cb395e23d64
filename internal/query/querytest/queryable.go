package querytest

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
)

// Queryable lets Prometheus's engine read whatever find returns, for tests that need no cluster.
func Queryable(find func([]*labels.Matcher) promql.Matrix) storage.Queryable {
	return &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return &seriesSet{SeriesSet: storage.EmptySeriesSet(), rest: find(matchers)}
		},
	}}
}

type seriesSet struct {
	storage.SeriesSet
	at   promql.Series
	rest promql.Matrix
}

func (s *seriesSet) At() storage.Series { return promql.NewStorageSeries(s.at) }

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at = s.rest[0]
	s.rest = s.rest[1:]
	return true
}
