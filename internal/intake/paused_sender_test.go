package intake_test

import (
	"context"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// The first node is paused while batches of new series are on their way, about which their leader then has a question.
func TestAPausedIntakeHoldsUpNoNewSeriesOfAnother(t *testing.T) {
	deleteSeries := func(c *cluster) {
		c.deleteSeries(shard.Deletion{ID: 1, Tenant: "team", MaxT: math.MaxInt64 / 2}, "__name__", "old")
	}
	for name, tc := range map[string]struct {
		raiseDoubt    func(*cluster)
		confirmations int64
	}{
		"whether they are still awaited": {deleteSeries, 0},
		"when they were sent":            {deleteSeries, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBothWays(t, func(t *testing.T, c *cluster) {
				c.leadAll(2)
				time.Sleep(5 * time.Second)
				c.post("team", hosts("old", 0, 100, time.Now(), 1)).is(t, 204, "")
				require.NoError(t, c.writeAtThirdNode("before", 100))
				c.nodes[1].delay.Store(int64(400 * time.Millisecond))
				var stuck sync.WaitGroup
				defer stuck.Wait()
				stuck.Go(func() { c.post("team", hosts("up", 0, 10_000, time.Now(), 2)) })
				time.Sleep(500 * time.Millisecond)
				c.nodes[0].paused.Store(true)
				var left atomic.Int64
				left.Store(tc.confirmations)
				c.nodes[0].confirmations.Store(&left)
				tc.raiseDoubt(c)
				time.Sleep(time.Second)
				require.NoError(t, c.writeAtThirdNode("during", 10_000))
			})
		})
	}
}

// writeAtThirdNode gives the tenant "team" new series, and waits three seconds at most.
func (c *cluster) writeAtThirdNode(metric string, count int) error {
	series := make([]model.Series, count)
	for i := range series {
		series[i] = model.Series{
			Labels: model.FromStrings("__name__", metric, "host", strconv.Itoa(i)), Points: []model.Point{{T: time.Now().UnixMilli(), V: 3}},
		}
	}
	team, _ := c.Tenant("team")
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	_, err := c.nodes[2].service.Writer().Write(ctx, team, series, func(model.Labels) int { return 0 })
	return err
}
