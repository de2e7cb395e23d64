package watermarkapi_test

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/api/watermarkapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
)

// costly takes its time for an explanation, and gives the time of its start as the watermark.
type costly struct {
	*fake
	takes time.Duration
	calls atomic.Int64
}

func (c *costly) Explain(ctx context.Context, t *tenant.Tenant) (int64, []heartbeat.Cause) {
	began := time.Now().UnixMilli()
	c.calls.Add(1)
	time.Sleep(c.takes)
	_, causes := c.fake.Explain(ctx, t)
	return began, causes
}

func TestManyCallersShareFewExplanationsAndGetNoOldOne(t *testing.T) {
	const lasts = 10 * time.Second
	for takes, most := range map[time.Duration]int64{50 * time.Millisecond: 52, 2 * time.Second: 12} {
		bubble.Test(t, func(t *testing.T) {
			c := &costly{fake: &fake{known: []*tenant.Tenant{named("acme")}}, takes: takes}
			route := watermarkapi.Routes(watermarkapi.Config{Watermarks: c, Tenants: c, Clock: clock.System()})[0]
			var callers sync.WaitGroup
			for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(7 * time.Millisecond) {
				callers.Go(func() {
					asked, w := time.Now(), httptest.NewRecorder()
					route.Serve(w, httptest.NewRequest("GET", "/api/v1/watermark", nil), "acme")
					var status watermarkapi.Status
					assert.NoError(t, json.Unmarshal(w.Body.Bytes(), &status))
					assert.GreaterOrEqual(t, status.Watermark, float64(asked.UnixMilli())/1000)
					assert.LessOrEqual(t, time.Since(asked), takes+time.Second)
				})
			}
			callers.Wait()
			assert.LessOrEqual(t, c.calls.Load(), most)
		})
	}
}
