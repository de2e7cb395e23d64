package starter

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

type stoppedClock struct {
	clock.Clock
	now time.Time
}

func (c stoppedClock) Now() time.Time { return c.now }

// The hosts write once a minute. The next sample of the host "late" is 60 s overdue, and that of "gone" 140 s.
// The mark of the host "old" may have expired.
func TestAHostThatMayBeRunningIsNotDeadAndGetsItsTimeToStop(t *testing.T) {
	c, now := querytest.New(t, querytest.Config{Nodes: 1, Partitions: 8}), time.Now().Truncate(time.Second)
	own := c.AddTenant("t", func(*tenant.Settings) {})
	for host, silence := range map[string]int64{"late": 120, "gone": 200, "again": 10, "old": 86_000} {
		s := model.Series{Labels: model.FromStrings(model.MetricName, "node_load1", hostLabel, host)}
		for ago := silence + 300; ago >= silence; ago -= 60 {
			s.Points = append(s.Points, model.Point{T: now.UnixMilli() - 1000*ago, V: 1})
		}
		c.WriteFrom(shard.Origin{Via: 1}, "t", s)
	}
	c.Write("t", model.Series{
		Labels: model.FromStrings(model.MetricName, retiredMetric, hostLabel, "again"),
		Points: []model.Point{{T: now.UnixMilli() - 575_000, V: float64(now.Unix() + 25)}},
	})
	limit, retiredFor := now.UnixMilli()-15_000, map[string]float64{}
	cfg := Config{
		Engine: c.Nodes[0].Engine, Clock: stoppedClock{clock.System(), now}, Tenant: func(string) (*tenant.Tenant, bool) { return own, true },
		Outlooks: func(context.Context, []*tenant.Tenant) []watermark.Outlook {
			return []watermark.Outlook{{Tenant: limit, Unseen: limit, Limit: limit}}
		},
		Write: func(_ context.Context, _ *tenant.Tenant, marks []model.Series, _ func(model.Labels) int) ([]model.Labels, error) {
			c.Write("t", marks...)
			for _, m := range marks {
				retiredFor[string(m.Labels.Get(hostLabel))] = m.Points[0].V - float64(now.Unix())
			}
			return nil, nil
		},
	}
	listed := httptest.NewRecorder()
	cfg.serveHosts(listed, httptest.NewRequest(http.MethodGet, "/", nil), "t")
	for host, state := range map[string]string{"late": Awaited, "gone": Dead, "again": Retired} {
		assert.Contains(t, listed.Body.String(), `"name":"`+host+`","state":"`+state+`"`)
	}
	assert.NotContains(t, listed.Body.String(), "old")
	retired := httptest.NewRecorder()
	cfg.serveRetire(retired, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"hosts": ["late", "gone", "again"]}`)), "t")
	require.Equal(t, http.StatusOK, retired.Code, retired.Body.String())
	assert.Equal(t, map[string]float64{"late": 600, "gone": 0, "again": 600}, retiredFor)

	// The evaluations since the host fell silent have yet to be judged.
	waiting, err := cfg.Engine.Instant(t.Context(), "t", retirements, now.Add(silentAfter-120*time.Second), query.Options{})
	require.NoError(t, err)
	assert.Contains(t, waiting.Value.String(), `instance="late"`)
}
