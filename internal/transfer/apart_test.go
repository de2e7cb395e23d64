package transfer

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/client"
)

func TestAnAddedLabelMergesNoTwoSeriesOfOneTime(t *testing.T) {
	cluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	defer cluster.Close()
	series := func(cluster string, points ...promql.FPoint) *promql.Series {
		return &promql.Series{Metric: labels.NewBuilder(labels.FromStrings("__name__", "x")).Set("cluster", cluster).Labels(), Floats: points}
	}
	take := func(export bool, all ...*promql.Series) error {
		to := Backfill{To: client.Cluster{URL: cluster.URL}, Labels: labels.FromStrings("cluster", "eu"), ExportLabels: export}
		_, _, err := to.Take(t.Context(), Part{read: func(_ context.Context, _ Span, yield func(*promql.Series) error) (err error) {
			for i := 0; i < len(all) && err == nil; i++ {
				err = yield(all[i])
			}
			return err
		}})
		return err
	}
	at := func(t int64) promql.FPoint { return promql.FPoint{T: t} }
	own, other := series("eu", at(10), at(30)), series("", at(20), at(40))
	require.ErrorContains(t, take(false, own, other), "--exported-labels")
	require.ErrorContains(t, take(false, series("", at(1)), series("", at(50)), own), "--exported-labels", "a series may come in pieces")
	require.NoError(t, take(true, own, other))
	require.NoError(t, take(false, series("us", at(10), at(30)), other, other))
	require.NoError(t, take(false, series("", at(1), promql.FPoint{T: 15, F: math.Float64frombits(value.StaleNaN)}), own), "one follows the other")
}
