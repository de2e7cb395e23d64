package serieslimit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	rejectedName = "TidemarkSeriesRejected"
	// A rejection is noted as lasting for two leases more, and again when under one is left. So however many requests
	// a tenant has rejected, it changes the catalog once in a lease.
	lease = int64(5 * time.Minute / time.Millisecond)
	// noteTimeout is a change's own, since the requests that share it may go away one by one.
	noteTimeout = 10 * time.Second
)

// Catalog is what a Register needs of it.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	RuleGroups(tenant string) []*catalog.RuleGroup
	Apply(ctx context.Context, change catalog.Change) error
}

// A Register keeps in the catalog which metrics have had series rejected, and when. Answers, rules and the alert
// TidemarkSeriesRejected all go by that. It is safe for concurrent use.
type Register struct {
	Catalog Catalog
	Clock   clock.Clock

	changes singleflight.Group
}

// Note returns nil once the tenant's Rejections cover r. Only then may the sender be told to drop those points.
func (g *Register) Note(ctx context.Context, of *tenant.Tenant, r tenant.Rejection) error {
	r.Until = max(r.Until, g.Clock.Now().UnixMilli()+lease)
	for {
		t, ok := g.Catalog.Tenant(of.ID)
		isGone := !ok || t.Generation != of.Generation
		if isGone || t.Rejections.Cover(r) {
			return nil
		}
		// The change may be another request's, so this one looks again afterwards.
		change := g.changes.DoChan(t.ID, func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), noteTimeout)
			defer cancel()
			note := catalog.NoteRejection{Tenant: t.ID, Generation: t.Generation, Rejection: g.widen(t, r)}
			return nil, g.Catalog.Apply(ctx, catalog.Change{NoteRejection: &note})
		})
		select {
		case <-ctx.Done():
			return ctx.Err()
		case done := <-change:
			if done.Err != nil {
				return done.Err
			}
		}
	}
}

// widen makes a rejection cover the requests that are likely to follow: later ones, those of senders that are a little
// behind, and those of the other metrics that are being rejected.
func (g *Register) widen(t *tenant.Tenant, r tenant.Rejection) tenant.Rejection {
	r.From, r.Until = r.From-time.Minute.Milliseconds(), r.Until+lease
	now := g.Clock.Now().UnixMilli()
	if current := t.Rejections.Latest(r.Why(), now); current != nil && (r.Why() != tenant.Chosen || isStillChosen(t, *current)) {
		others := current.For(r.Why())
		others.From = r.From
		r = r.Union(others)
	}
	return withRecorded(r, g.Catalog.RuleGroups(t.ID))
}

// withRecorded adds to a rejection the metrics that some groups may record from its own.
func withRecorded(r tenant.Rejection, groups []*catalog.RuleGroup) tenant.Rejection {
	var flows []rules.Flow
	for _, source := range groups {
		flow, err := rules.FlowOf(source.Flow.Bytes(), source.YAML.Bytes())
		if err != nil {
			// A group that cannot be parsed does not say what it records.
			return tenant.Rejection{Causes: r.Causes, From: r.From, Until: r.Until}
		}
		flows = append(flows, flow)
	}
	wider := r
	wider.Recorded = rules.RecordedFrom(flows, r.Metrics)
	return r.Union(wider)
}

// BeforeSaving extends the rejections that a group can read to what it is about to record, or its records would hide them.
// reaches returns rules.Reaches of a tenant's groups so far.
func BeforeSaving(ctx context.Context, c Catalog, group *catalog.RuleGroup, reaches func(tenant string) map[string]time.Duration) error {
	t, ok := c.Tenant(group.Tenant)
	if !ok || len(t.Rejections) == 0 {
		return nil
	}
	oldestRead := group.UpdatedAt - lease
	if g, err := rules.Parse(group.YAML.Bytes()); err == nil {
		all := rules.Reaches([]rules.Sources{g.Sources()}, reaches(t.ID))
		for _, metric := range g.Flow().RecordedMetrics() {
			oldestRead = min(oldestRead, group.UpdatedAt-all[metric].Milliseconds())
		}
	}
	for i, r := range t.Rejections {
		isSame := func(later tenant.Rejection) bool { return later.Covers(r) }
		if r.OfAnyMetric() || r.Until < oldestRead || slices.ContainsFunc(t.Rejections[i+1:], isSame) {
			continue
		}
		if wider := withRecorded(r, append(slices.Clip(c.RuleGroups(t.ID)), group)); !slices.Equal(wider.Recorded, r.Recorded) || wider.OfAnyMetric() {
			note := catalog.NoteRejection{Tenant: t.ID, Generation: t.Generation, Rejection: wider}
			if err := c.Apply(ctx, catalog.Change{NoteRejection: &note}); err != nil {
				return err
			}
		}
	}
	return nil
}

// isStillChosen reports whether the tenant's settings can still reject some series of a rejection.
func isStillChosen(t *tenant.Tenant, r tenant.Rejection) bool {
	isRejected := func(metric string) bool { return t.Settings.Rejects([]byte(metric)) }
	return t.Settings.MayRejectAny() || slices.ContainsFunc(r.Metrics, isRejected)
}

// rejecting returns a notice for each tenant that is losing series, if this node has its first partition.
func (cfg Config) rejecting() (notices []announce.Notice) {
	now := cfg.Clock.Now().UnixMilli()
	for _, t := range cfg.RejectingTenants(now) {
		if _, ok := cfg.Replicas.Get(t.Layout.First()); !ok || !rejectsAny(t) {
			continue
		}
		r := t.Rejections.Latest(tenant.Chosen, now)
		summary := fmt.Sprintf("Tenant %s is rejecting %s. They are lost, and no alert can fire for them.", t.ID,
			r.Series())
		remedy := "Mend their sender, or have max_series raised. Then undo the rejection with tidemark tenant allow."
		if limit := t.Settings.MaxSeriesPerMetric; limit > 0 {
			remedy += fmt.Sprintf(" If a metric has met max_series_per_metric, which is %d, raise that, "+
				"or drop its unwanted series with metric_relabel_configs.", limit)
		}
		if t.Settings.SeriesBudgets.AnyEnforced() {
			remedy += " tidemark budgets shows what has met its limit in series_budgets."
		}
		notices = append(notices, announce.Notice{Tenant: t.ID, FoundFor: t, Partition: t.Layout.First(), Alert: notify.Alert{
			Labels: model.FromStrings("alertname", rejectedName, "severity", "warning"), StartsAt: now,
			Annotations: model.FromStrings(
				"summary", summary, "remedy", remedy, "link", link.Site{URL: cfg.Link, Tenant: t.ID}.Alerts()),
		}})
	}
	return notices
}

func rejectsAny(t *tenant.Tenant) bool {
	return t.Settings.MayRejectAny() || len(t.Settings.RejectedMetrics) > 0
}
