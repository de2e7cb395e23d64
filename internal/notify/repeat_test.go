package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A recorder is a log that commits at once, and an Alertmanager that notes when it hears of alerts.
type recorder struct {
	state *rulestate.State
	began time.Time

	mu               sync.Mutex
	firing, resolved []time.Duration
	// reports has when each report was first sent as firing, and then as resolved.
	reports map[string][2]time.Duration
}

// destinations gains one more when the alert has resolved, which must not be paged for it.
func (r *recorder) destinations() []string {
	if time.Since(r.began) > 5*time.Minute {
		return []string{"http://a", "http://new"}
	}
	return []string{"http://a"}
}

func (r *recorder) Commit(_ context.Context, ops ...rulestate.Op) error {
	r.state.Apply(rulestate.Entry(ops...))
	return nil
}

func (r *recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	var alerts []postable
	err := json.NewDecoder(request.Body).Decode(&alerts)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range alerts {
		if a.Labels["report"] != "" {
			r.noteReport(a)
		} else if a.EndsAt.After(time.Now()) {
			r.firing = append(r.firing, time.Since(r.began))
		} else {
			r.resolved = append(r.resolved, time.Since(r.began))
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func (r *recorder) noteReport(a postable) {
	times, i := r.reports[a.Annotations["spells"]], 1
	if a.EndsAt.After(time.Now()) {
		i = 0
	}
	times[i] = cmp.Or(times[i], time.Since(r.began)+1)
	if r.reports == nil {
		r.reports = map[string][2]time.Duration{}
	}
	r.reports[a.Annotations["spells"]] = times
}

func TestAlertsAreRepeatedAMinuteApartAndResolutionsForAQuarterOfAnHour(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := &recorder{state: rulestate.New(), began: time.Now()}
		now := func() int64 { return time.Now().UnixMilli() }
		d := NewDispatcher(DispatcherConfig{
			Client: NewClient(Config{TenantURLs: func(string) []string { return r.destinations() }, Transport: r}),
			State:  r.state, Log: r, Clock: clock.System(), Now: now, Expr: func(rulestate.RuleID) string { return "" },
		})
		go d.Run(t.Context())
		start := now()
		end := start + (200 * time.Second).Milliseconds()
		labels := model.FromStrings("alertname", "A")
		_ = r.Commit(t.Context(), rulestate.Define{Group: 1, Tenant: "t", Revision: 1, At: start, Next: start, Rules: []rulestate.RuleKey{1}},
			rulestate.Advance{Group: 1, Revision: 1, Window: start, Next: end, Changes: []rulestate.Change{{Rule: 1, Put: []rulestate.Alert{{Labels: labels, FiredAt: start}}}}})
		d.Wake()
		time.Sleep(200 * time.Second)
		_ = r.Commit(t.Context(), rulestate.Advance{Group: 1, Revision: 1, Window: end, Next: end + 1, Changes: []rulestate.Change{{Rule: 1, Drop: []model.Labels{labels}}}})
		d.Wake()
		time.Sleep(time.Hour)

		r.mu.Lock()
		defer r.mu.Unlock()
		require.Len(t, r.firing, 4)
		require.Len(t, r.resolved, 15)
		for _, times := range [][]time.Duration{r.firing, r.resolved} {
			for i := 1; i < len(times); i++ {
				require.InDelta(t, 70, (times[i] - times[i-1]).Seconds(), 10)
			}
		}
		require.Empty(t, r.state.Pages("t"))
	})
}
