package intake_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// widen reshards a tenant of two partitions from now on, and has a bad deploy take all the room that this makes.
func (c *cluster) widen(narrow *tenant.Tenant) *tenant.Tenant {
	time.Sleep(15 * time.Second)
	wide := *narrow
	wide.Layout = tenant.NewLayout(wide.ID, seed, partitions, tenant.FirstSpan(2), tenant.Span{From: time.Now().UnixMilli(), ShardSize: 9})
	c.change(func() { c.tenants[wide.ID] = &wide })
	require.Contains(c.t, c.post(wide.ID, hosts("junk", 0, 500, time.Now(), 1)).Body.String(), "max_series")
	time.Sleep(15 * time.Second)
	return &wide
}

func TestTheSeriesOfAFullTenantGoOnAfterAResharding(t *testing.T) {
	for name, adjust := range map[string]func(*tenant.Settings){
		"retry":             func(*tenant.Settings) {},
		"reject":            func(s *tenant.Settings) { s.OverSeriesLimit = tenant.Reject },
		"a rejected metric": func(s *tenant.Settings) { s.RejectedMetrics = []string{"up"} },
	} {
		t.Run(name, func(t *testing.T) {
			simulateBothWays(t, func(t *testing.T, c *cluster) {
				narrow := *c.configure("team", func(s *tenant.Settings) { s.Partitions, s.MaxSeries = 2, 60 })
				c.post("team", hosts("up", 0, 60, time.Now(), 1)).is(t, 204, "")
				adjust(&narrow.Settings)
				c.widen(&narrow)
				c.post("team", hosts("up", 0, 60, time.Now(), 2)).is(t, 204, "")

				before := len(c.stored("team"))
				require.NotEqual(t, 204, c.post("team", hosts("up", 0, 70, time.Now(), 2)).Code)
				stored := c.stored("team")
				require.Len(t, stored, before, "a series that is really new is still refused")
				for _, s := range hosts("up", 0, 60, time.Now(), 0) {
					require.Contains(t, stored[fmt.Sprintf(`{__name__="up", host=%q}`, s.Labels[1].Value)], 2.0)
				}
			})
		})
	}
}

func TestTheRecordedSeriesOfAFullTenantGoOnAfterAResharding(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		record := func(to *tenant.Tenant) {
			var batch []model.Series
			for i := range 60 {
				labels := model.FromStrings("__name__", "job:up", "job", fmt.Sprint(i))
				batch = append(batch, model.Series{Labels: labels, Points: []model.Point{{T: time.Now().UnixMilli()}}})
			}
			leftOut, err := c.nodes[1].service.Writer().Write(t.Context(), to, batch, func(model.Labels) int { return 0 })
			require.NoError(t, err)
			require.Empty(t, leftOut)
		}
		narrow := c.configure("team", func(s *tenant.Settings) { s.Partitions, s.MaxSeries = 2, 60 })
		record(narrow)
		record(c.widen(narrow))
	})
}

func TestASeriesThatMayHaveMovedIsNotRejectedForGoodWhileItsFormerPartitionHasNoLeader(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		wide := c.widen(c.configure("team", func(s *tenant.Settings) { s.Partitions, s.MaxSeries, s.OverSeriesLimit = 2, 60, tenant.Reject }))
		former := wide.Layout.Partitions()[:2]
		moved := slices.DeleteFunc(hosts("up", 0, 20, time.Now(), 1), func(s prompb.TimeSeries) bool {
			id := model.NewHasher(seed, "team").ID(model.FromStrings("__name__", "up", "host", s.Labels[1].Value))
			return slices.Contains(former, wide.Layout.Route(id, time.Now().UnixMilli()))
		})
		c.post("team", moved).is(t, 400, "max_series")
		c.change(func() { c.leaders[former[0]], c.leaders[former[1]] = 0, 0 })
		c.post("team", moved).is(t, 503, "whether some series are new")
	})
}
