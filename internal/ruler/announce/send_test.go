package announce

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// silentOutside is an Alertmanager whose packets are dropped, and tenants' pagers that work.
type silentOutside struct {
	mu sync.Mutex
	// told is when each pager first got the alert as firing, and ended counts those that got it with an end in the past.
	told  map[string]time.Time
	ended int
}

func (*silentOutside) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func (*silentOutside) Epoch(string) uint64 { return 1 }

func (*silentOutside) Put(context.Context, string, []*pagerstate.Alert, []*pagerstate.Silence) (*pagerstate.Result, error) {
	return &pagerstate.Result{}, nil
}

func (o *silentOutside) PutDespiteOutage(_ context.Context, tenant string, a *pagerstate.Alert) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if a.EndsAt <= time.Now().UnixMilli() {
		o.ended++
	} else if o.told[tenant].IsZero() {
		o.told[tenant] = time.Now()
	}
	return nil
}

// The node has lost its majority and the cluster's Alertmanager together, as when a zone fails. It holds the groups of
// 7,500 tenants, which is a quarter of Harborlight's. Each has a pager of its own.
func TestASilentAlertmanagerDoesNotHoldUpTheTenantsOwnPagers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tenants = 7500
		o := &silentOutside{told: map[string]time.Time{}}
		client := notify.NewClient(notify.Config{URLs: []string{"http://a"}, TenantURLs: func(string) []string { return nil }, Pagers: o, Transport: o})
		a := New(client, clock.System(), func(Notice) Role { return Speaker })
		began := time.Now()
		var notices []Notice
		for i := range tenants {
			notices = append(notices, Notice{Tenant: fmt.Sprint(i), Lifetime: 10 * time.Minute, Alert: notify.Alert{
				Labels: model.FromStrings("alertname", "TidemarkAlertsDelayed"), StartsAt: began.UnixMilli(), AboutOutage: true,
			}})
		}
		for time.Since(began) < time.Minute {
			a.Announce(t.Context(), time.Now().UnixMilli(), notices)
			time.Sleep(Every)
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		prompt := 0
		for _, at := range o.told {
			if at.Sub(began) < time.Minute {
				prompt++
			}
		}
		t.Logf("one round took %v: %d tenants were told within a minute, %d at all, and %d got the alert as ended", time.Since(began), prompt, len(o.told), o.ended)
		assert.Equal(t, tenants, prompt)
		assert.Zero(t, o.ended)
	})
}
