package intake_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// An alert that begins has a new series of ALERTS. If writing that fails, its group's window waits, and so does the page.
func TestARulesNewSeriesIsLeftOutWhenMemoryIsShort(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		team := c.configure("team", func(*tenant.Settings) {})
		c.post("team", hosts("up", 0, 1, time.Now(), 1)).is(t, 204, "")
		c.used.Store(memory / 100 * 91)
		for _, n := range c.nodes {
			n.memory.SetHoldings(map[string]budget.Holding{"team": {Bytes: memory / 100 * 80}})
		}
		time.Sleep(time.Second)
		c.post("team", hosts("up", 0, 1, time.Now(), 0)).is(t, 204, "")

		alert := model.FromStrings("__name__", "ALERTS", "alertname", "Down", "alertstate", "firing")
		batch := []model.Series{{Labels: alert, Points: []model.Point{{T: time.Now().UnixMilli(), V: 1}}}}
		leftOut, err := c.nodes[1].service.Writer().Write(t.Context(), team, batch, func(model.Labels) int { return -team.Settings.MaxSeries / 10 })
		require.NoError(t, err, "the series should be left out, as it is at max_series")
		require.Equal(t, []model.Labels{alert}, leftOut)

		leftOut, err = c.nodes[1].service.Writer().Write(t.Context(), team, batch, func(model.Labels) int { return 1000 })
		require.ErrorContains(t, err, "memory", "a series that rules read may be worth waiting for")
		require.Equal(t, []model.Labels{alert}, leftOut)
	})
}
