package query

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
)

// This fails if Prometheus changes the words by which such a panic is known.
func TestAPanicThatTheEngineRecoversFromIsKnownAsABug(t *testing.T) {
	broken := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
			return struct{ storage.SeriesSet }{}
		},
	}}
	q, err := promql.NewEngine(promql.EngineOpts{MaxSamples: 10, Timeout: time.Hour}).NewInstantQuery(t.Context(), broken, nil, "up", time.Unix(0, 0))
	require.NoError(t, err)
	defer q.Close()
	require.ErrorIs(t, classifyEngineError(q.Exec(t.Context()).Err), ErrBug)
	require.NotErrorIs(t, classifyEngineError(errors.New("many-to-many matching not allowed")), ErrBug)
}
