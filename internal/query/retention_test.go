package query_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestAQueryGoesByTheRetentionThatTheCatalogHasNow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := querytest.New(t, querytest.Config{Nodes: 3, Partitions: 8})
		retain := func(days float64) { c.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = days }) }
		old := time.Now().AddDate(0, 0, -100)
		found := func(n *querytest.Node) int {
			a, err := n.Range(t.Context(), "t", "load", old, old, time.Minute, query.Options{})
			require.NoError(t, err)
			require.True(t, a.Complete)
			require.Equal(t, len(a.Value.(promql.Matrix)) == 0, a.ExpiredUntil != 0,
				"an answer that is cut short says so")
			return len(a.Value.(promql.Matrix))
		}
		retain(15)
		c.Advance(time.Now().UnixMilli())
		c.Write("t", model.Series{Labels: model.FromStrings(model.MetricName, "load"), Points: []model.Point{{T: old.UnixMilli(), V: 1}}})
		for _, n := range c.Nodes {
			n.SyncCatalog()
			require.Zero(t, found(n))
		}

		retain(400)
		require.Equal(t, 1, found(c.Nodes[0]), "it went by its old copy")
		c.LoseCatalog()
		require.Equal(t, 1, found(c.Nodes[1]), "it hid points by a retention that it could not confirm")
	})
}

func TestNoExpiredPointIsReturnedWithoutTheCatalog(t *testing.T) {
	for name, known := range map[string]float64{"the retention has not changed": 15, "it was lowered": 400} {
		bubble.Test(t, func(t *testing.T) {
			c := querytest.New(t, querytest.Config{Nodes: 3, Partitions: 8})
			c.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = known })
			old := time.Now().AddDate(0, 0, -100)
			c.Advance(time.Now().UnixMilli())
			c.Write("t", model.Series{Labels: model.FromStrings(model.MetricName, "load"), Points: []model.Point{{T: old.UnixMilli(), V: 1}}})
			c.Nodes[0].SyncCatalog()
			c.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 15 })
			c.Nodes[1].SyncCatalog()
			c.Nodes[2].SyncCatalog()
			c.LoseCatalog()

			a, err := c.Nodes[0].Range(t.Context(), "t", "load", old, old, time.Minute, query.Options{})
			require.NoError(t, err)
			require.True(t, a.Complete, name)
			require.Empty(t, a.Value, name)
		})
	}
}
