package query_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
)

func TestSummedDeltasMaySteerTheSubqueryOfARunningTotal(t *testing.T) {
	p := newPairedNode(t)
	deltas := model.Series{Labels: model.FromStrings("__name__", "deltas", "host", "h", model.TemporalityLabel, model.Delta)}
	for _, at := range scrapeTimes(10, 0, 300) {
		deltas.Points = append(deltas.Points, model.Point{T: afterEpoch(at), V: 1})
	}
	p.Write("t", deltas)
	p.send("cum", "h", "", func(at float64) float64 { return at }, scrapeTimes(10, 0, 300)...)
	for _, inner := range []string{
		"cum > on (host) sum_over_time(deltas[1m])", "scalar(sum_over_time(deltas[1m])) < cum",
		"cum * on (host) (sum_over_time(deltas[1m]) > bool 0)", "clamp_min(cum, scalar(avg_over_time(deltas[1m])))",
	} {
		assert.InDeltaSlice(t, []float64{60}, p.at("increase(("+inner+")[1m:10s])", 200), 1e-9, inner)
	}
}
