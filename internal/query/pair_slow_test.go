package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestAPairCountsOnceAtTheIntervalThatItsTenantHasNamed(t *testing.T) {
	for _, interval := range []float64{7200, 86_400} {
		for _, offset := range []float64{200, interval * 0.4, interval * 0.9} {
			p := newPairedNode(t)
			p.Cluster = querytest.New(t, querytest.Config{Nodes: 3, Partitions: 16})
			p.AddTenant("t", func(s *tenant.Settings) { s.Partitions, s.HAIntervalSeconds, s.RetentionDays = 2, interval, 36_000 })
			p.Reshard("t", tenant.Span{From: afterEpoch(6.3 * interval), ShardSize: 16})
			for host := range 10 {
				p.send("n", fmt.Sprint(host), p.preferred, risingCounter, scrapeTimes(interval, 0, 15*interval)...)
				p.send("n", fmt.Sprint(host), p.other, risingCounter, scrapeTimes(interval, offset, 15*interval)...)
			}
			assert.Equal(t, []float64{10 * 12}, p.at(fmt.Sprintf(`sum(count_over_time(n[%.0fs]))`, 12*interval), 14*interval+50), "twelve intervals")
			for at := 4*interval + 50; at < 10*interval; at += interval / 4 {
				assert.Equal(t, []float64{10}, p.at(fmt.Sprintf(`sum(count_over_time(n[%.0fs]))`, interval), at), "the interval until %v", at)
			}
		}
	}
}

// Each scrape of the second half hides that of the first, which is two hours older and has been cached.
func TestAPanelOfASlowPairIsTheSameWithTheCacheAsWithout(t *testing.T) {
	const hour = 60 * minute
	bubble.Test(t, func(t *testing.T) {
		d := newDashboard(t, 1)
		d.AddTenant("t", func(s *tenant.Settings) { s.HAIntervalSeconds, s.RetentionDays = 6*3600, 36_000 })
		d.Nodes[0].SyncCatalog()
		var halves []model.Series
		for half, offset := range map[string]int64{"a": 9 * minute, "b": 2*hour + 9*minute} {
			s := model.Series{Labels: model.FromStrings(model.MetricName, "n", model.HalfLabel, half)}
			for n := range int64(4) {
				s.Points = append(s.Points, model.Point{T: epoch + offset + n*6*hour, V: 1})
			}
			halves = append(halves, s)
		}
		reused := 0
		for range 24 * 6 {
			d.pass(10*minute, halves)
			ask := func(o query.Options) *query.Answer {
				end := time.UnixMilli(d.now)
				a, err := d.Nodes[0].Range(t.Context(), "t", "count_over_time(n[1h])", end.Add(-12*time.Hour), end, 10*time.Minute, o)
				require.NoError(t, err)
				return a
			}
			cached := ask(query.Options{})
			require.Equal(t, ask(query.Options{NoCache: true}).Value.String(), cached.Value.String())
			reused += cached.Stats.ReusedSteps
		}
		require.NotZero(t, reused)
	})
}
