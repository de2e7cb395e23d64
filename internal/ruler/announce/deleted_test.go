package announce

import (
	"encoding/json"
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
	"github.com/harborlight/tidemark/internal/tenant"
)

type listeningOutside struct {
	mu    sync.Mutex
	heard []string
}

func (o *listeningOutside) RoundTrip(r *http.Request) (*http.Response, error) {
	var alerts []struct{ EndsAt time.Time }
	err := json.NewDecoder(r.Body).Decode(&alerts)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range alerts {
		o.heard = append(o.heard, fmt.Sprint(r.URL.Host, " fires: ", a.EndsAt.After(time.Now())))
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func TestALaterTenantOfANameHearsNothingOfTheEarlierOnesAlerts(t *testing.T) {
	for name, c := range map[string]struct {
		// Each round has the tenant's generation, or -1 while there is none. The finding is always the first tenant's.
		rounds []int
		want   []string
	}{
		"it was sent":         {[]int{0, 1, 1}, []string{"of-0 fires: true", "of-0 fires: false"}},
		"it was not yet sent": {[]int{1, 1}, nil},
		"the name is unused":  {[]int{0, -1, -1}, []string{"of-0 fires: true", "of-0 fires: false"}},
	} {
		bubble.Test(t, func(t *testing.T) {
			o, generation := &listeningOutside{}, 0
			a := New(notify.NewClient(notify.Config{
				TenantURLs: func(string) []string { return []string{fmt.Sprint("http://of-", generation)} }, Transport: o,
				Generation: func(string) (uint64, bool) { return uint64(max(generation, 0)), generation >= 0 },
			}), clock.System(), func(Notice) Role { return Speaker })
			found := Notice{Tenant: "t", FoundFor: &tenant.Tenant{}, Alert: notify.Alert{Labels: model.FromStrings("alertname", "Full"), StartsAt: time.Now().UnixMilli()}}
			for _, generation = range c.rounds {
				a.Announce(t.Context(), time.Now().UnixMilli(), []Notice{found})
				time.Sleep(time.Minute)
			}
			assert.Equal(t, c.want, o.heard, name)
		})
	}
}
