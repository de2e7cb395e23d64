// Package historyapi tells a tenant why an alert did or did not page.
//
// An alert's changes of state are read from its ALERTS series, and all other events from package history. An answer
// that may lack some has a warning, and is not marked complete.
package historyapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/history/historypb"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

const maxEvents = 10_000

// An Event is something that happened to some of a tenant's alerts, or to all.
type Event struct {
	Time time.Time `json:"time"`
	// Type is pending, firing, resolved, cleared (pending no more, without having fired), or one of package history's.
	Type   string              `json:"type"`
	Detail string              `json:"detail,omitempty"`
	Alerts []map[string]string `json:"alerts,omitempty"`
	// MoreAlerts counts those for which the event had no room.
	MoreAlerts uint32 `json:"more_alerts,omitempty"`
}

// Answer is that of GET /api/v1/alerts/history.
type Answer struct {
	Status string `json:"status"`
	Data   struct {
		// Events has the oldest first.
		Events []Event `json:"events"`
	} `json:"data"`
	Warnings []string `json:"warnings,omitempty"`
	Tidemark struct {
		Complete bool `json:"complete"`
	} `json:"tidemark"`
}

// Config is what the endpoint needs.
type Config struct {
	Engine   *query.Engine
	Recorder *history.Recorder
	Clock    clock.Clock
	Tenant   func(id string) (*tenant.Tenant, bool)
}

// Routes returns the endpoint.
func Routes(cfg Config) []rest.Route {
	return []rest.Route{{Pattern: "GET /api/v1/alerts/history", Scope: rest.Read, Serve: cfg.serve}}
}

// A search is for the events between two times, both included. If it names an alert, those of others are left out.
type search struct {
	tenant, alertname string
	start, end        int64
}

func parseTime(r *http.Request, name string, absent int64) (int64, error) {
	const endOfTime = 1e11
	text := r.FormValue(name)
	if text == "" {
		return absent, nil
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds) < endOfTime {
		return int64(math.Round(seconds * 1000)), nil
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0, fmt.Errorf("%s must be in Unix seconds or RFC 3339, not %.100q", name, text)
	}
	return t.UnixMilli(), nil
}

func (cfg Config) serve(w http.ResponseWriter, r *http.Request, id string) {
	end, badEnd := parseTime(r, "end", cfg.Clock.Now().UnixMilli())
	start, badStart := parseTime(r, "start", end-24*time.Hour.Milliseconds())
	if err := cmp.Or(badEnd, badStart); err != nil || end < start {
		rest.Fail(w, http.StatusBadRequest, "%v", cmp.Or(err, errors.New("end must not be before start")))
		return
	}
	// The answer's memory is the tenant's until it has been sent.
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	s := search{tenant: id, alertname: r.FormValue("alertname"), start: start, end: end}
	events, coverage, err := cfg.transitions(ctx, s)
	if errors.Is(err, query.ErrLimit) {
		rest.Fail(w, http.StatusUnprocessableEntity, "%v; ask for a shorter range, or for one alertname", err)
		return
	} else if err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	a := Answer{Status: "success"}
	warn := func(format string, args ...any) {
		a.Warnings = append(a.Warnings, "incomplete: "+fmt.Sprintf(format, args...))
	}
	date := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	if coverage.Uncopied != "" {
		a.Warnings = append(a.Warnings, coverage.Uncopied)
	} else if !coverage.Complete {
		warn("some partitions do not answer, so changes of state may be missing")
	}
	if coverage.ExpiredUntil > start {
		warn("changes of state before %s have expired", date(coverage.ExpiredUntil))
	}
	if coverage.Notice != "" {
		a.Warnings = append(a.Warnings, coverage.Notice)
	}
	if t, ok := cfg.Tenant(id); ok && t.Region.Standby {
		warn("this cluster is a standby, and copies no history of waits, silences and notifications")
	} else if ok && t.Region.Handover.At > max(0, start) {
		warn("waits, silences and notifications before the promotion at %s are in the other cluster", date(t.Region.Handover.At))
	}
	kept, err := cfg.Recorder.Read(ctx, id)
	if err != nil {
		warn("waits, silences and notifications are missing: %v", err)
	} else if kept.ForgottenUntil > max(0, start) {
		warn("waits, silences and notifications up to %s have made way for later ones", date(kept.ForgottenUntil))
	}
	events = s.withoutOthersSilences(append(events, s.pick(kept.Events)...))
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	if slices.ContainsFunc(kept.Events, s.mayLackStates) {
		warn("%s, so changes of state may be missing", history.UnstoredAlerts)
	}
	if slices.ContainsFunc(events, func(e Event) bool { return e.Type == history.Gap && e.Detail != history.UnstoredAlerts }) {
		warn("some events came too fast to be kept")
	}
	if len(events) > maxEvents {
		warn("only the last %d events are given; ask for a shorter range, or for one alertname", maxEvents)
	}
	a.Data.Events = append([]Event{}, events[max(0, len(events)-maxEvents):]...)
	a.Tidemark.Complete = len(a.Warnings) == 0
	rest.JSON(w, http.StatusOK, a)
}

// mayLackStates reports whether an event says that ALERTS are not whole in the search's range.
func (s search) mayLackStates(e *historypb.Event) bool {
	period := history.GapPeriod(e.At)
	return e.Type == history.Gap && string(e.Detail) == history.UnstoredAlerts &&
		history.GapPeriod(s.start) <= period && period <= history.GapPeriod(s.end)
}

// pick returns the events that the search is for. Several nodes may have noted one wait, which is given once.
func (s search) pick(kept []*historypb.Event) (events []Event) {
	slices.SortStableFunc(kept, func(a, b *historypb.Event) int { return cmp.Compare(a.At, b.At) })
	lastOfWait := ""
	for _, k := range kept {
		if k.Type == history.Waiting || k.Type == history.Resumed {
			reason, _, _ := strings.Cut(string(k.Detail), " (")
			if reason == lastOfWait {
				continue
			}
			lastOfWait = reason
		}
		e := Event{Time: time.UnixMilli(k.At).UTC(), Type: k.Type, Detail: strings.ToValidUTF8(string(k.Detail), ""), MoreAlerts: k.MoreAlerts}
		for _, encoded := range k.Alerts {
			if ls := model.Labels(encoded); s.alertname == "" || string(ls.Get(labels.AlertName)) == s.alertname {
				e.Alerts = append(e.Alerts, ls.Prometheus().Map())
			}
		}
		isOfOthers := len(k.Alerts) > 0 && len(e.Alerts) == 0 && k.MoreAlerts == 0
		if s.start <= k.At && k.At <= s.end && !isOfOthers {
			events = append(events, e)
		}
	}
	return events
}
