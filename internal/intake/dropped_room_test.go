package intake_test

import (
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/tenant"
)

// G410
func TestNoSeriesIsRefusedForTheRoomOfDroppedOnesHoweverLongThoseTakeToFind(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(s *tenant.Settings) { s.MaxSeries, s.OverSeriesLimit = 100, tenant.Reject })
		c.post("team", hosts("junk", 0, 100, time.Now(), 1)).is(t, 204, "")
		c.configure("team", func(s *tenant.Settings) {
			s.MaxSeries, s.OverSeriesLimit = 100, tenant.Reject
			s.MetricRelabelConfigs = `[{"action": "drop", "source_labels": ["__name__"], "regex": "junk"}]`
		})
		c.slowLists.Store(int64(time.Second))
		time.Sleep(2 * time.Second)
		wanted := hosts("wanted", 0, 100, time.Now(), 1)
		for answer, tries := c.post("team", wanted), 1; answer.Code != 204; answer, tries = c.post("team", wanted), tries+1 {
			answer.is(t, 503, "Points of its existing series are stored")
			if time.Sleep(time.Second); tries == 30 {
				t.Fatal("the room never comes")
			}
		}

		// The limit still holds once no dropped series is left.
		c.slowLists.Store(0)
		time.Sleep(time.Minute)
		c.post("team", hosts("more", 0, 1, time.Now(), 1)).is(t, 400, "max_series")
	})
}
