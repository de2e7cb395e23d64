package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

const (
	maxAlertsBody = 64 << 20

	// resolveTimeout is what Alertmanager gives an alert that comes without an end.
	resolveTimeout = 5 * time.Minute
)

// Receiver stands in for Alertmanager. Its zero value takes alerts and ignores them.
type Receiver struct {
	down    atomic.Bool
	cutOff  atomic.Value // the node that can't reach it, as a string
	serving atomic.Pointer[audience]
}

type audience struct {
	w       *world.World
	rec     Recorder
	tenants map[string]int
}

type postedAlert struct {
	Labels, Annotations map[string]string
	StartsAt, EndsAt    time.Time
}

// Record makes the receiver note the alerts of a world's tenants. Other tenants' are still ignored.
func (r *Receiver) Record(w *world.World, rec Recorder) {
	a := &audience{w: w, rec: rec, tenants: map[string]int{}}
	for i, t := range w.Tenants {
		a.tenants[t.Name] = i
	}
	r.serving.Store(a)
}

// SetDown makes the receiver refuse everything, or stop doing so.
func (r *Receiver) SetDown(down bool) { r.down.Store(down) }

// CutOff leaves a node's requests unanswered until mend is called. It knows them by the path value "node".
func (r *Receiver) CutOff(node int) (mend func()) {
	r.cutOff.Store(strconv.Itoa(node))
	return func() { r.cutOff.Store("") }
}

// ServeHTTP is Alertmanager's POST /api/v2/alerts.
func (r *Receiver) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if node := req.PathValue("node"); node != "" && node == r.cutOff.Load() {
		_, _ = io.Copy(io.Discard, req.Body) // Only then does the server notice that the node has hung up.
		<-req.Context().Done()
		return
	}
	if r.down.Load() {
		http.Error(w, "down on purpose", http.StatusServiceUnavailable)
		return
	}
	var alerts []postedAlert
	if err := json.NewDecoder(http.MaxBytesReader(w, req.Body, maxAlertsBody)).Decode(&alerts); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	a := r.serving.Load()
	if a == nil {
		return
	}
	for _, alert := range alerts {
		if world.Rule(alert.Labels["alertname"]) == record.Delayed && alert.Labels["tenant"] == "" {
			// A node without a majority tells the operator, in the place of all tenants.
			for _, tenant := range a.tenants {
				n, _ := a.notice(alert)
				n.Tenant = tenant
				a.rec.Note(record.Event{Notice: &n})
			}
			continue
		}
		if alert.Labels["alertname"] == "TidemarkEarlierBreach" && alert.Labels["tidemark_resent"] != "" {
			continue // It lists only pages that are sent too, and are judged as such.
		}
		org := req.Header.Get("X-Scope-OrgID")
		_, byHeader := a.tenants[org]
		if _, byLabel := a.tenants[alert.Labels["tenant"]]; !byHeader && !byLabel {
			continue
		}
		n, ok := a.notice(alert)
		if !ok || org != alert.Labels["tenant"] {
			n = record.Notice{Garbled: fmt.Sprintf("X-Scope-OrgID %q, labels %v, annotations %v", org, alert.Labels, alert.Annotations)}
		}
		a.rec.Note(record.Event{Notice: &n})
	}
}

func (a *audience) notice(alert postedAlert) (n record.Notice, ok bool) {
	n = record.Notice{Tenant: a.tenants[alert.Labels["tenant"]], StartsAt: alert.StartsAt.UnixMilli(), EndsAt: alert.EndsAt.UnixMilli()}
	if alert.EndsAt.IsZero() {
		n.EndsAt = a.w.Clock(a.rec.Now() + resolveTimeout)
	}
	if rule := world.Rule(alert.Labels["alertname"]); rule == record.Delayed || rule == record.SourceSilent || rule == record.SeriesLimit {
		n.Rule = rule
		return n, true
	}
	n.Alert, ok = alertOf(a.w, alert.Labels["alertname"], alert.Labels["rack"], alert.Labels["host"])
	if !ok {
		return n, false
	}
	value, err := strconv.ParseFloat(alert.Annotations["value"], 64)
	if err == nil && n.Rule == world.Metronome {
		n.Points = int(value)
		value, err = strconv.ParseFloat(alert.Labels["window"], 64)
	}
	n.Window = millis(value)
	return n, err == nil && a.w.Racks[n.Rack].Tenant == n.Tenant
}

// alertOf reads an alert from its labels, if they name one of the world's.
func alertOf(w *world.World, rule, rack, host string) (a world.Alert, ok bool) {
	a = world.Alert{Rule: world.Rule(rule), Host: world.Any}
	a.Rack, ok = number(rack, len(w.Racks))
	if !ok {
		return a, false
	}
	if !a.Rule.PerHost() {
		return a, a.Rule == world.Metronome || slices.Contains(w.Rules(), a.Rule)
	}
	a.Host, ok = number(host, w.Racks[a.Rack].To)
	return a, ok && a.Host >= w.Racks[a.Rack].From
}
