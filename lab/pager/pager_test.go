package pager

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/fleet"
)

var noon = time.UnixMilli(1798804800000)

func send(t *testing.T, p *Pager, a alert) {
	body, err := json.Marshal([]alert{a})
	require.NoError(t, err)
	w := httptest.NewRecorder()
	p.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/api/v2/alerts", bytes.NewReader(body)))
	require.Equal(t, http.StatusOK, w.Code)
}

// judge evaluates every rule with Prometheus's engine, on the points from before dataEnd.
func judge(t *testing.T, dataEnd time.Time, windows ...time.Duration) Verdict {
	return judgeFleet(t, Thresholds, false, dataEnd, windows...)
}

func judgeFleet(t *testing.T, mix Mix, irregular bool, dataEnd time.Time, windows ...time.Duration) Verdict {
	f := fleet.New(fleet.Config{Tenants: 4, Hosts: 80, Lifetime: 2 * time.Minute, TenantLabel: true, Irregular: irregular})
	p := New(f, 150, mix)
	for range 2 {
		p.Kill(noon.Add(20 * time.Second))
		p.Breach(noon.Add(20 * time.Second))
	}
	store := teststorage.New(t)
	app := store.Appender(t.Context())
	for _, h := range f.Hosts {
		for s := range h.Scrapes(noon.Add(-2*time.Minute).UnixMilli(), dataEnd.UnixMilli()) {
			for slot := range fleet.Slot(fleet.SeriesPerHost) {
				_, err := app.Append(0, s.Series(slot), s.T, s.Value(slot))
				require.NoError(t, err)
			}
		}
	}
	require.NoError(t, app.Commit())

	engine := promqltest.NewTestEngine(t, false, 0, 1e7)
	for _, window := range windows {
		for name, r := range p.rules {
			q, err := engine.NewInstantQuery(t.Context(), store, nil, r.expr, noon.Add(window))
			require.NoError(t, err)
			firing, err := q.Exec(t.Context()).Vector()
			require.NoError(t, err)
			for _, s := range firing {
				send(t, p, alert{Labels: map[string]string{"alertname": name, "window": fmt.Sprintf("%.3f", s.F)}, StartsAt: noon.Add(window)})
			}
		}
	}
	return p.Verdict()
}

func TestRulesFireForIncidentsAlone(t *testing.T) {
	for _, irregular := range []bool{false, true} {
		for _, mix := range []Mix{Thresholds, Real} {
			v := judgeFleet(t, mix, irregular, noon.Add(time.Hour/20), 0, Interval, 2*Interval, 3*Interval)
			require.Greater(t, v.Expected, 4)
			require.Equal(t, Verdict{Expected: v.Expected, Pages: v.Pages}, v)
		}
	}
}

func TestLateDataMakesFalsePages(t *testing.T) {
	require.Greater(t, judge(t, noon, Interval, 2*Interval).False, 50)
}

func TestSkippedWindowsAndMissedPagesAreCounted(t *testing.T) {
	v := judge(t, noon.Add(time.Minute), -2*Interval, 0)
	require.Equal(t, v.Expected, v.Missed)
	require.Positive(t, v.SkippedWindows)
}

func TestFalseResolution(t *testing.T) {
	p := New(fleet.New(fleet.Config{Hosts: 80}), 100, Thresholds)
	p.Breach(time.Now())
	for r, due := range p.due {
		send(t, p, alert{Labels: map[string]string{"alertname": r.name}, StartsAt: due, EndsAt: time.Now().Add(time.Hour)})
		require.Zero(t, p.Verdict().FalseResolutions)
		send(t, p, alert{Labels: map[string]string{"alertname": r.name}, StartsAt: due, EndsAt: time.Now().Add(-time.Second)})
		break
	}
	require.Equal(t, 1, p.Verdict().FalseResolutions)
}

// An outage sets a false alert off, and the host then really dies. The alert goes on firing, so nothing was missed.
func TestAnAlertThatBeganTooSoonIsNotAlsoMissed(t *testing.T) {
	p := New(fleet.New(fleet.Config{Hosts: 80}), 100, Thresholds)
	p.Kill(time.Now().Add(-2 * time.Minute))
	require.NotEmpty(t, p.due)
	for r, due := range p.due {
		send(t, p, alert{Labels: map[string]string{"alertname": r.name}, StartsAt: due.Add(-Interval), EndsAt: time.Now().Add(time.Hour)})
	}
	require.Positive(t, p.Verdict().False)
	require.Zero(t, p.Verdict().Missed)
}

func TestAFalsePageThatHasEndedExcusesNoMissedOne(t *testing.T) {
	p := New(fleet.New(fleet.Config{Hosts: 80}), 100, Thresholds)
	p.Kill(time.Now().Add(-2 * time.Minute))
	for r, due := range p.due {
		for _, end := range []time.Time{time.Now().Add(time.Hour), due.Add(-Interval)} {
			send(t, p, alert{Labels: map[string]string{"alertname": r.name}, StartsAt: due.Add(-2 * Interval), EndsAt: end})
		}
	}
	require.Equal(t, len(p.due), p.Verdict().Missed)
}
