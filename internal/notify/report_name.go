package notify

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// An outside Alertmanager may route an alert by its name, and have no route for reports. The report of an earlier breach
// then takes that alert's name, since the breach is true. No other report does, or it would be the page that may be false.

// outsideRoutes are those of the tenant's Alertmanagers that have shown theirs.
type outsideRoutes map[route]*mutes

func isEarlierBreach(page *rulestate.Page) bool { return causeOf(page) == rulestate.Late }

// routesForReport returns the routes that the report of some pages needs. They are read in the background.
func (d *Dispatcher) routesForReport(ctx context.Context, tenant string, t *reportTimer, pages []*rulestate.Page) (_ outsideRoutes, known bool) {
	if !slices.ContainsFunc(pages, isEarlierBreach) {
		return nil, true
	}
	return d.routesInBackground(ctx, tenant, t)
}

func (d *Dispatcher) routesInBackground(ctx context.Context, tenant string, t *reportTimer) (_ outsideRoutes, known bool) {
	if t.routes == nil {
		result := &atomic.Pointer[outsideRoutes]{}
		t.routes = result
		d.tasks.Go(func() {
			result.Store(new(d.readRoutes(ctx, tenant)))
			d.Wake()
		})
	}
	if routes := t.routes.Load(); routes != nil {
		return *routes, true
	}
	return nil, false
}

func (d *Dispatcher) readRoutes(ctx context.Context, tenant string) outsideRoutes {
	shown := outsideRoutes{}
	for _, destination := range slices.DeleteFunc(slices.Clone(d.Client.Destinations(tenant)), IsPager) {
		// The Guard reports a crash. After any failure, the report keeps its own name.
		_ = d.Guard.Run(ctx, crashguard.Work{Kind: "delivery", Tenant: tenant, Name: "routes"}, func(ctx context.Context) error {
			m, err := d.Client.mutesAt(ctx, route{tenant, destination}, d.Clock.Mono())
			if err == nil {
				shown[route{tenant, destination}] = m
			}
			return err
		})
	}
	return shown
}

// wouldMissReport reports whether some receiver of an earlier breach gets no report under the report's own name, and
// no route sends reports elsewhere on purpose.
func (routes outsideRoutes) wouldMissReport(ctx context.Context, alert, external model.Labels) bool {
	for r, m := range routes {
		sent := labels.FromMap(sentLabels(r, alert, external))
		match := func(name, standsFor string) []*amconfig.Route {
			m.matching.Lock()
			defer m.matching.Unlock()
			ls := labels.NewBuilder(sent).Set(labels.AlertName, name).Set(model.StandsForLabel, standsFor).Labels()
			return m.config.Root.Match(ctx, model.FromPrometheus(ls))
		}
		name := sent.Get(labels.AlertName)
		ofReport := match(reportKinds[rulestate.Late].name, name)
		isMissed := func(own *amconfig.Route) bool {
			return !slices.ContainsFunc(ofReport, func(other *amconfig.Route) bool { return other.Receiver == own.Receiver })
		}
		if slices.Equal(ofReport, match("", "")) && slices.ContainsFunc(match(name, ""), isMissed) {
			return true
		}
	}
	return false
}
