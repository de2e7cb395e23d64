package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A target changes a label, and only the partition that has its up is damaged, on some of the nodes.
func TestAPairWhoseUpCannotBeReadIsRightOrMarked(t *testing.T) {
	for _, c := range []struct {
		nodes, damaged int
		resharded      bool
	}{{1, 1, false}, {3, 2, false}, {3, 3, false}, {1, 1, true}, {3, 2, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := querytest.New(t, querytest.Config{Nodes: c.nodes, Partitions: 4})
				layout := cluster.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 }).Layout
				if c.resharded {
					cluster.Reshard("t", tenant.Span{From: afterEpoch(500), ShardSize: 4})
				}
				ofUp := writeATargetApartFromItsUp(t, cluster, layout)
				for _, n := range cluster.Nodes[:c.damaged] {
					n.Damage(ofUp)
				}
				for _, expr := range []string{"count(role)", "sum(count_over_time(role[1m]))"} {
					ask := func(o query.Options) *query.Answer {
						a, err := cluster.Nodes[0].Range(t.Context(), "t", expr, time.UnixMilli(afterEpoch(200)), time.UnixMilli(afterEpoch(570)), time.Second, o)
						require.NoError(t, err)
						return a
					}
					a := ask(query.Options{})
					values := a.Value.(promql.Matrix)[0].Floats
					if c.damaged == c.nodes {
						assert.False(t, a.Complete, expr)
						assert.Equal(t, []model.Partition{ofUp}, a.Unreadable, expr)
						assert.True(t, ask(query.Options{Background: true}).Complete, "a rule must go on")
						continue
					}
					assert.True(t, a.Complete, expr)
					for _, p := range values {
						require.Equal(t, values[0].F, p.F, "%s at %d", expr, p.T)
					}
				}
			})
		})
	}
}

// writeATargetApartFromItsUp returns the partition of its up. Its label changes between the halves' scrapes.
func writeATargetApartFromItsUp(t *testing.T, c *querytest.Cluster, layout tenant.Layout) model.Partition {
	for i := range 1000 {
		target := changingTarget{instance: fmt.Sprint(i), steady: []string{"up"}, roleAt: changingAt(303)}
		series := append(target.scrapedBy("a", scrapeTimes(15, 0, 580), 0, neverFails), target.scrapedBy("b", scrapeTimes(15, 7, 580), 0, neverFails)...)
		byMetric := map[string]map[model.Partition]bool{"up": {}, "role": {}}
		for _, s := range series {
			if partitions, ok := byMetric[string(s.Labels.Get(model.MetricName))]; ok {
				partitions[layout.Route(model.NewHasher(1, "t").ID(s.Labels), epoch)] = true
			}
		}
		for p := range byMetric["up"] {
			if !byMetric["role"][p] {
				c.Write("t", series...)
				return p
			}
		}
	}
	require.FailNow(t, "no target has its up apart")
	return 0
}
