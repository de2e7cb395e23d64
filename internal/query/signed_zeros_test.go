package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestAGraphOfAQuantileGivesZerosTheSignThatAnInstantQueryDoes(t *testing.T) {
	p, r := newPairedNode(t), rand.New(rand.NewPCG(607, 1))
	gauge := model.Series{Labels: model.FromStrings("__name__", "m")}
	for _, at := range scrapeTimes(1, 0, 300) {
		gauge.Points = append(gauge.Points, model.Point{T: afterEpoch(at), V: []float64{0, math.Copysign(0, -1), 1}[r.IntN(3)]})
	}
	p.Write("t", gauge)
	const expr = "1 / quantile_over_time(0.5, m[1m])"
	graph := p.graph(expr, 200, 300, 1)
	for _, at := range scrapeTimes(1, 200, 300) {
		step := fmt.Sprint("{} ", afterEpoch(at))
		require.Contains(t, graph, step)
		require.Equal(t, p.at(expr, at), []float64{math.Float64frombits(graph[step])}, "the graph differs from the instant query at %v", at)
	}
}
