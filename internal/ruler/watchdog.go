package ruler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/ruler/notify"
)

const (
	delayedAlert = "TidemarkAlertsDelayed"
	// tooLong is the wait, beyond the tenant's lateness, that raises the alert.
	tooLong    = 5 * time.Minute
	watchEvery = 5 * time.Second
	// The alert has no rule state, as it must be sent when no log works. Every replica
	// that sees the delay repeats it, and it lapses if they all fall silent.
	delayedRepeat   = 30 * time.Second
	delayedLifetime = 10 * time.Minute
	maxChecks       = 64
)

// The watchdog raises TidemarkAlertsDelayed for the groups of every replica that this node holds.
type watchdog struct {
	*Scheduler
	raised  map[string]*raised
	notices map[uint64]*setAsideNotice
}

type raised struct {
	// alert is zero while the tenant is only a suspect.
	alert            notify.Alert
	lookedAt, sentAt time.Duration
	over             bool
}

func (w *watchdog) run(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			w.watch(ctx)
			w.announceSetAside(ctx)
		}
	}
}

func (w *watchdog) watch(ctx context.Context) {
	suspects := w.suspects()
	mono := w.cfg.Clock.Mono()
	for id, suspect := range suspects {
		if suspect && w.raised[id] == nil {
			w.raised[id] = &raised{lookedAt: mono - delayedRepeat}
		}
	}
	var checks errgroup.Group
	checks.SetLimit(maxChecks)
	for id, r := range w.raised {
		if mono-r.lookedAt >= delayedRepeat || !suspects[id] {
			r.lookedAt = mono
			checks.Go(func() error { w.checkTenant(ctx, id, r); return nil })
		}
	}
	_ = checks.Wait() // none fails
	for id, r := range w.raised {
		if r.over && !suspects[id] {
			delete(w.raised, id)
		}
	}
}

// suspects returns the tenants that look delayed from this node's replicas, and sets the gauges.
func (w *watchdog) suspects() (suspects map[string]bool) {
	suspects = map[string]bool{}
	now := w.time.now()
	oldest := time.Duration(0)
	waiting := 0
	for owner, r := range *w.replicas.Load() {
		leading := r.Status().Leading
		for _, source := range w.cfg.Catalog.RuleGroupsAt(owner) {
			age := behind(source, progressOf(source.Created, r.Rules().Group(source.Created)), now)
			if age > tooLong {
				t, ok := w.cfg.Catalog.Tenant(source.Tenant)
				suspects[source.Tenant] = suspects[source.Tenant] || (ok && age > tooLong+t.Settings.Lateness())
			}
			if leading {
				oldest = max(oldest, age)
			}
		}
		if leading {
			waiting += w.cfg.Notifier.Waiting(r.Rules())
		}
	}
	w.metrics.behind.Set(oldest.Seconds())
	w.metrics.pages.Set(float64(waiting))
	return suspects
}

// checkTenant judges by all of a tenant's groups and all their replicas, so that a
// replica that merely lags raises nothing, and none resolves what another still sees.
func (w *watchdog) checkTenant(ctx context.Context, id string, r *raised) {
	t, ok := w.cfg.Catalog.Tenant(id)
	if !ok {
		r.over = true
		w.metrics.delayed.DeleteLabelValues(id)
		return
	}
	now := w.time.now()
	limit := tooLong + t.Settings.Lateness()
	statuses := w.status(ctx, w.cfg.Catalog.RuleGroups(id), false, now)
	unknown := slices.ContainsFunc(statuses, func(g GroupStatus) bool { return !g.Known })
	late := slices.DeleteFunc(statuses, func(g GroupStatus) bool { return g.Behind <= limit })
	if ctx.Err() != nil {
		return
	}
	if len(late) == 0 && unknown && r.alert.StartsAt != 0 && w.cfg.Clock.Mono()-r.sentAt < delayedLifetime {
		return // A group that no replica answers for may still be late.
	}
	r.over = len(late) == 0
	if r.over {
		if r.alert.StartsAt != 0 {
			resolved := r.alert.Resolved(max(now-slack.Milliseconds(), r.alert.StartsAt+1), now)
			r.over = w.post(ctx, id, resolved) || w.cfg.Clock.Mono()-r.sentAt > delayedLifetime
			if r.over {
				r.alert = notify.Alert{}
			}
		}
		w.metrics.delayed.DeleteLabelValues(id)
		return
	}

	worst := slices.MaxFunc(late, func(a, b GroupStatus) int { return cmp.Compare(a.Behind, b.Behind) })
	if r.alert.StartsAt == 0 {
		r.alert.StartsAt = now - (worst.Behind - limit).Milliseconds()
		w.cfg.Logger.Warn("a tenant's alerts are delayed", "tenant", id, "behind", worst.Behind.Round(time.Second), "cause", worst.Wait)
	}
	outlook := "Their alerts will be late."
	if !slices.ContainsFunc(late, func(g GroupStatus) bool { return g.Confirmed }) {
		outlook = "Their alerts will be late, unless the node that says this is only cut off from the others."
	}
	r.alert.AboutOutage = true
	r.alert.Labels = model.FromStrings("alertname", delayedAlert, "severity", "critical")
	r.alert.Annotations = model.FromStrings(
		"summary", fmt.Sprintf("%d rule groups are waiting, %s/%s for %v. %s",
			len(late), worst.Source.Namespace, worst.Source.Name, worst.Behind.Round(time.Second), outlook),
		"cause", worst.Wait.Error(),
	)
	r.alert.EndsAt, r.sentAt = now+delayedLifetime.Milliseconds(), w.cfg.Clock.Mono()
	w.metrics.delayed.WithLabelValues(id).Set(1)
	w.post(ctx, id, r.alert)
}

// post reports whether every destination took the alert.
func (w *watchdog) post(ctx context.Context, tenant string, a notify.Alert) bool {
	destinations := w.cfg.Notifier.OutageDestinations(tenant)
	errs := make([]error, len(destinations))
	var posts sync.WaitGroup
	for i, destination := range destinations {
		posts.Go(func() { errs[i] = w.cfg.Notifier.Post(ctx, destination, tenant, []notify.Alert{a}) })
	}
	posts.Wait()
	return cmp.Or(errs...) == nil
}
