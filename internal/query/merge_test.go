package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The groups are enough for several cores, and the queries run at once, so that they take over each other's buffers.
func TestManyGroupsAndHistogramsMatchPrometheus(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	var fleet []model.Series
	for pod := range 1000 {
		count := 0.0
		for _, le := range []string{"0.1", "1", "2", "10", "+Inf"} {
			count += float64(random.IntN(200) - 1)
			l := model.FromStrings(model.MetricName, "wait_bucket", "pod", fmt.Sprintf("%0300d", pod), "twin", fmt.Sprintf("%0300d", pod/2), "le", le)
			fleet = append(fleet, model.Series{Labels: l, Points: []model.Point{{T: epoch + 1000*random.Int64N(2), V: count}}})
		}
	}
	cluster := querytest.New(t, querytest.Config{Nodes: 4, Partitions: 8})
	cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 8 })
	cluster.Write("t", fleet...)
	reference, engine := referenceOf(t, fleet), defaultEngine()

	var askers sync.WaitGroup
	defer askers.Wait()
	for n, expr := range []string{
		`sum by (pod, le) (wait_bucket)`,
		`max by (twin, le) (wait_bucket) / avg by (twin, le) (wait_bucket)`,
		`histogram_quantile(0.7, wait_bucket)`,
		`histogram_quantile(0.2, sum by (twin, le) (wait_bucket))`,
	} {
		askers.Go(func() {
			start := time.UnixMilli(epoch)
			for _, q := range []question{{expr: expr, start: start.Add(time.Second)}, {expr, start, start.Add(time.Second), time.Second}} {
				got, _ := q.askCluster(t, cluster.Nodes[n], "t")
				assert.NoError(t, got.Err, q)
				assert.Empty(t, difference(q.askPrometheus(t.Context(), engine, reference), got), q)
				vector, _ := got.Value.(promql.Vector)
				assert.True(t, slices.IsSortedFunc(vector, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) }), q)
			}
		})
	}
}
