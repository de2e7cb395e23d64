package pagerapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-openapi/strfmt"
	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

const (
	// maxAlertBytes bounds the labels, annotations and link of one posted alert.
	maxAlertBytes = 64 << 10
	maxFilters    = 64
)

// A Time is written to the millisecond, as Alertmanager writes it.
type Time struct{ time.Time }

func timeOf(ms int64) Time { return Time{time.UnixMilli(ms).UTC()} }

// MarshalJSON implements json.Marshaler.
func (t Time) MarshalJSON() ([]byte, error) {
	return []byte(t.UTC().Format(`"2006-01-02T15:04:05.000Z"`)), nil
}

// UnmarshalJSON takes every form that Alertmanager does. A time without a zone is in UTC.
func (t *Time) UnmarshalJSON(text []byte) error {
	return (*strfmt.DateTime)(&t.Time).UnmarshalJSON(text)
}

// or returns the time in Unix milliseconds, or a default if there is none. It stays within the years that JSON can hold.
func (t Time) or(otherwise int64) int64 {
	if t.Unix() <= 0 {
		return otherwise
	}
	return min(t.UnixMilli(), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
}

// A PostableAlert is an alert as a client sends it.
type PostableAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     Time              `json:"startsAt"`
	EndsAt       Time              `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// An Alert is a firing alert as the API lists it.
type Alert struct {
	PostableAlert
	Fingerprint string     `json:"fingerprint"`
	UpdatedAt   Time       `json:"updatedAt"`
	Receivers   []Receiver `json:"receivers"`
	Status      struct {
		State       string   `json:"state"`
		SilencedBy  []string `json:"silencedBy"`
		InhibitedBy []string `json:"inhibitedBy"`
		MutedBy     []string `json:"mutedBy"`
	} `json:"status"`
}

type group struct {
	Labels   map[string]string `json:"labels"`
	Receiver Receiver          `json:"receiver"`
	Alerts   []Alert           `json:"alerts"`
	order    model.Labels
}

func (p PostableAlert) stored(now int64, resolveTimeout time.Duration) (*pagerstate.Alert, error) {
	a := &pagerstate.Alert{
		Labels: fromMap(p.Labels), Annotations: fromMap(p.Annotations), GeneratorUrl: []byte(p.GeneratorURL),
		EndsAt: p.EndsAt.or(now + resolveTimeout.Milliseconds()), ExplicitEnd: !p.EndsAt.IsZero(),
	}
	a.StartsAt = p.StartsAt.or(min(now, a.EndsAt))
	switch {
	case len(a.Labels) == 0 || p.Labels[""] != "" || p.Annotations[""] != "":
		return nil, refuse(http.StatusBadRequest, "an alert needs at least one label, and each label and annotation needs a name")
	case len(a.Labels)+len(a.Annotations)+len(a.GeneratorUrl) > maxAlertBytes:
		return nil, refuse(http.StatusBadRequest, "an alert may have %d bytes at most", maxAlertBytes)
	case a.EndsAt < a.StartsAt:
		return nil, refuse(http.StatusBadRequest, "an alert's startsAt must be before its endsAt")
	}
	return a, nil
}

func fromMap(m map[string]string) model.Labels {
	return model.FromPrometheus(labels.NewBuilder(labels.FromMap(m)).Labels())
}

func toMap(ls model.Labels) map[string]string { return ls.Prometheus().Map() }

// read returns the pager's state, and charges the request for it.
func (a api) read(r *request, withAlerts bool) (*pagerstate.Tenant, error) {
	state, err := a.Pagers.Read(r.ctx, r.tenant, withAlerts)
	if err != nil {
		return nil, err
	}
	return state, r.take(3 * pagerstate.Size(state))
}

// A listing is one request for alerts, with its filters.
type listing struct {
	*plan.View
	config                            *amconfig.Config
	now                               int64
	labels, receiver                  match.List
	active, silenced, inhibited, mute bool
}

// list runs work on the tenant's alerts, and answers with what it returns.
func (a api) list(r *request, work func(context.Context, *listing) (any, error)) error {
	l, err := parseListing(r)
	if err != nil {
		return err
	}
	source, c, err := a.config(r)
	if err != nil {
		return r.orEmpty(err)
	}
	state, err := a.read(r, true)
	if err != nil {
		return err
	}
	l.config = c
	l.now = a.Pagers.Now()
	var answer any
	err = a.Pagers.InTurns(r.ctx, r.tenant, false, func(ctx context.Context) (err error) {
		l.View, err = plan.New(c, source.UpdatedAt).View(ctx, state, l.now)
		if err == nil {
			answer, err = work(ctx, l)
		}
		return cmp.Or(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	return r.answer(answer)
}

func parseListing(r *request) (*listing, error) {
	params := r.URL.Query()
	wanted := func(name string) bool {
		value, err := strconv.ParseBool(params.Get(name))
		return value || err != nil
	}
	l := &listing{active: wanted("active"), silenced: wanted("silenced"), inhibited: wanted("inhibited"), mute: wanted("muted")}
	var err error
	l.labels, err = parseFilter(r)
	if pattern := params.Get("receiver"); pattern != "" && err == nil {
		l.receiver, err = match.Compile([]*pagerstate.Matcher{{Name: "receiver", Value: pattern, Regex: true}})
	}
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "%v", err)
	}
	return l, nil
}

func parseFilter(r *request) (match.List, error) {
	filters := r.URL.Query()["filter"]
	if len(filters) > maxFilters {
		return match.List{}, refuse(http.StatusBadRequest, "there may be %d filters at most", maxFilters)
	}
	var matchers []*pagerstate.Matcher
	for _, text := range filters {
		m, err := match.Parse(text)
		if err != nil {
			return match.List{}, refuse(http.StatusBadRequest, "filter: %v", err)
		}
		matchers = append(matchers, m)
	}
	l, err := match.Compile(matchers)
	if err != nil {
		return l, refuse(http.StatusBadRequest, "filter: %v", err)
	}
	return l, nil
}

func (l *listing) wantsRoute(ctx context.Context, route *amconfig.Route) bool {
	return l.receiver.Accepts(ctx, model.FromStrings("receiver", route.Receiver.Name))
}

// describe returns an alert as it is listed, unless the filters leave it out. mutedBy names the time intervals that mute its group.
func (l *listing) describe(ctx context.Context, a *plan.Alert, mutedBy []string) (d Alert, wanted bool) {
	// The leader that resolved it may have a clock that is a little ahead of this node's.
	if ctx.Err() != nil || !a.FiresAt(max(l.now, a.UpdatedAt)) || !l.labels.Accepts(ctx, a.Labels) {
		return d, false
	}
	d.PostableAlert = PostableAlert{
		Labels: toMap(a.Labels), Annotations: toMap(a.Annotations), GeneratorURL: string(a.GeneratorUrl),
		StartsAt: timeOf(a.StartsAt), EndsAt: timeOf(a.EndsAt),
	}
	d.Fingerprint = fingerprint(a).String()
	d.UpdatedAt = timeOf(a.UpdatedAt)
	for _, route := range a.Routes() {
		d.Receivers = append(d.Receivers, Receiver{Name: route.Receiver.Name})
	}
	d.Status.SilencedBy = append([]string{}, l.SilencedBy(ctx, a, l.now)...)
	d.Status.MutedBy = append([]string{}, mutedBy...)
	d.Status.InhibitedBy = []string{}
	if source := l.InhibitedBy(ctx, a, l.now); source != nil {
		d.Status.InhibitedBy = []string{fingerprint(source).String()}
	}
	silenced := len(d.Status.SilencedBy) > 0
	inhibited := len(d.Status.InhibitedBy) > 0
	if !silenced && !inhibited && len(mutedBy) == 0 {
		d.Status.State = "active"
		return d, l.active
	}
	d.Status.State = "suppressed"
	return d, (l.silenced || !silenced) && (l.inhibited || !inhibited)
}

// bytes estimates the memory of a listed alert, and of its JSON.
func (d Alert) bytes(a *plan.Alert) int64 {
	return 4*pagerstate.Size(a.Alert) + 128*int64(len(d.Status.SilencedBy)+len(d.Receivers))
}

func fingerprint(a *plan.Alert) prommodel.Fingerprint { return plan.LabelSet(a.Labels).Fingerprint() }

func (a api) listAlerts(r *request) error {
	return a.list(r, func(ctx context.Context, l *listing) (any, error) {
		alerts := []Alert{}
		for _, alert := range l.Alerts {
			d, wanted := l.describe(ctx, alert, nil)
			if !wanted || !slices.ContainsFunc(alert.Routes(), func(route *amconfig.Route) bool { return l.wantsRoute(ctx, route) }) {
				continue
			}
			if err := r.take(d.bytes(alert)); err != nil {
				return nil, err
			}
			alerts = append(alerts, d)
		}
		slices.SortFunc(alerts, func(a, b Alert) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
		return alerts, nil
	})
}

func (a api) listGroups(r *request) error {
	return a.list(r, func(ctx context.Context, l *listing) (any, error) {
		groups := []group{}
		for _, g := range l.Groups {
			mutedBy := l.config.MutedBy(g.Route, l.now)
			if !l.wantsRoute(ctx, g.Route) || (len(mutedBy) > 0 && !l.mute) {
				continue
			}
			listed := group{Receiver: Receiver{Name: g.Route.Receiver.Name}}
			for _, alert := range g.Alerts {
				if d, wanted := l.describe(ctx, alert, mutedBy); wanted {
					if err := r.take(d.bytes(alert)); err != nil {
						return nil, err
					}
					listed.Alerts = append(listed.Alerts, d)
				}
			}
			if len(listed.Alerts) > 0 {
				listed.order = g.Labels()
				listed.Labels = toMap(listed.order)
				groups = append(groups, listed)
			}
		}
		slices.SortStableFunc(groups, func(a, b group) int { return a.order.Compare(b.order) })
		return groups, nil
	})
}
