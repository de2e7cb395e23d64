package notify

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/alertmanager/alert"
	"github.com/prometheus/alertmanager/provider/mem"
	prommodel "github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// A servedAlertmanager is a real one behind its API.
type servedAlertmanager struct {
	muteHistory
	began  time.Time
	alerts *mem.Alerts
}

func (s servedAlertmanager) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	type object = map[string]any
	var answer any
	time.Sleep(7 * time.Millisecond) // Alertmanager cannot tell the order of two posts at the same instant.
	switch path.Base(r.URL.Path) {
	case "status":
		answer = object{"config": object{"original": s.config}}
	case "silences":
		var all []object
		for host, span := range s.silences {
			all = append(all, object{"startsAt": s.began.Add(span.from), "endsAt": s.began.Add(span.to), "matchers": []object{{"name": "host", "value": host}}})
		}
		answer = all
	default:
		var posted []prommodel.Alert
		err = json.NewDecoder(r.Body).Decode(&posted)
		for _, a := range posted {
			_ = s.alerts.Put(r.Context(), alert.New(a, time.Now(), false))
		}
	}
	w := httptest.NewRecorder()
	_ = json.NewEncoder(w).Encode(answer)
	return w.Result(), err
}

// Even a punctual alert reaches an outside Alertmanager a lateness late, so only a silence that outlasts it by more is sure to cover it.
func TestAnOutsideAlertmanagerPagesForALateAlertUnlessThatWasSilencedThroughout(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*muteHistories; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h, log := randomMuteHistory(rand.New(rand.NewPCG(seed, 2))), &audienceLog{paged: map[string]bool{}}
			h.groups = []historyGroup{{names: []string{"Warn"}, holds: h.groups[len(h.groups)-1].holds}}
			for host := range historyHosts {
				delete(h.spells, historyAlert{"Crit", fmt.Sprint(host)})
			}
			bubble.Test(t, func(t *testing.T) {
				served := servedAlertmanager{h, time.Now(), h.startAlertmanager(t, log)}
				h.startGroup(t, Config{TenantURLs: func(string) []string { return []string{"http://a"} }, Transport: served}, 0, h.groups[0])
				time.Sleep(muteHistoryLasts)
			})
			for a, spells := range h.spells {
				silence, page := h.silences[a.host], "a: Warn"+a.host
				outlasts := func(s timeSpan) bool { return s.from < silence.from || s.to >= silence.to }
				followsClosely := func(s timeSpan) bool { return s.from == silence.from-slot }
				if !slices.ContainsFunc(spells, outlasts) {
					assert.NotContains(t, log.paged, page, "a muted alert has paged")
				} else if h.longestUnmuted(a, "a") >= slot && !slices.ContainsFunc(spells, followsClosely) {
					assert.Contains(t, log.paged, page, "a page is lost")
				}
			}
			h.describe(t)
		})
	}
}
