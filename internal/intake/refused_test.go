package intake_test

import (
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestWhatASideStoreOfFuturePointsDoes(t *testing.T) {
	for _, history := range []string{"corrected", "deleted", "one sender of 1000 series for an hour"} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.configure("team", func(s *tenant.Settings) { s.MaxPointsPerSecond = 0 })
			series, scrapes := 5, 4
			if strings.HasPrefix(history, "one") {
				series, scrapes = 1000, 240
			}
			refusedPoints := 0
			for range scrapes {
				c.post("other", hosts("up", 0, 1, time.Now(), 1)).is(t, 204, "")
				if c.post("team", hosts("secret", 0, series, time.Now().Add(time.Hour), 1)).Code == 400 {
					refusedPoints += series
				}
				time.Sleep(15 * time.Second)
			}
			if history == "deleted" {
				c.deleteSeries(shard.Deletion{ID: 1, Tenant: "team", MinT: math.MinInt64, MaxT: math.MaxInt64}, "__name__", "secret")
			}
			c.clock.step.Store(int64(time.Hour))
			c.post("other", hosts("up", 0, 1, c.clock.Now(), 1))
			stored := 0
			for _, values := range c.stored("team") {
				stored += len(values)
			}
			t.Logf("%s: %d got 400, and %d are stored", history, refusedPoints, stored)
		})
	}
}

func TestWhatRememberingAnUndatedLineDoes(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		team := c.configure("team", func(s *tenant.Settings) { s.Partitions = 1 })
		send := func() int {
			w := httptest.NewRecorder()
			for _, route := range writeapi.Routes(c.intake) {
				if route.Pattern == "POST /api/v2/write" {
					route.Serve(w, httptest.NewRequest(http.MethodPost, "/api/v2/write", strings.NewReader("alive v=1")), "team")
				}
			}
			return w.Code
		}
		newest := func() time.Duration {
			found, _ := storedReader{cluster: c}.StoredTimes(t.Context(), "team", nil, 0, math.MaxInt64/2)
			points := []model.Point(found[0].Points)
			t.Logf("%d points", len(points))
			return time.Since(time.UnixMilli(points[len(points)-1].T))
		}
		send()
		time.Sleep(10 * time.Second)
		c.lostOutcomes.Store(1000)
		t.Log("stored, but answered", send())
		c.lostOutcomes.Store(0)
		t.Log("its retry", send(), newest())

		c.change(func() { c.stalled[team.Layout.First()] = true })
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
			send()
		}
		c.change(func() { c.stalled[team.Layout.First()] = false })
		t.Log("a heartbeat without a queue, after a minute of 503", send(), newest())
	})
}
