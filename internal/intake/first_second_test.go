package intake_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestANodeThatLacksTheClustersTimeAcknowledgesNoExpiredPoint(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("a", func(s *tenant.Settings) { s.RetentionDays = 2 })
		aged := func(days int) response {
			r := request(hosts("load", 0, 1, time.Now().AddDate(0, 0, -days), 1))
			r.Header.Set("X-Tidemark-Backfill", "true")
			return c.do("a", r)
		}
		aged(3).is(t, http.StatusBadRequest, "too old")

		justStarted := heartbeat.NewSender(heartbeat.SenderConfig{
			Partitions: partitions, Placement: c, Network: c.nodes[1], Clock: &c.clock, Time: heartbeat.NewNodeTime(&c.clock),
		})
		c.write = writeapi.Routes(c.nodes[1].service.NewIntake(justStarted, discardMetadata{}, &c.exemplars))[0].Serve
		aged(1).is(t, http.StatusNoContent, "")
		aged(3).is(t, http.StatusServiceUnavailable, "yet to learn")
	})
}
