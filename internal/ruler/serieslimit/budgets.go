package serieslimit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/intake/containment"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/ruler/announce"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	budgetName = "TidemarkSeriesBudget"
	// maxBudgetNotices is how many values of one label have an alert.
	maxBudgetNotices = 20
	// After a round of surveys a node rests for restFactor times as long as that took, from announce.Every to longestRest.
	restFactor, longestRest = 20, time.Minute
	surveysAtOnce           = 2
)

// Budgets raises TidemarkSeriesBudget for each value of a label that has 80% of its budget or more.
// The leader of a tenant's first partition counts, and only a complete count resolves an alert.
type Budgets struct {
	Replicas     *partition.Set
	TenantsWhere func(func(*tenant.Tenant) bool) []*tenant.Tenant
	Tenant       func(id string) (*tenant.Tenant, bool)
	Survey       func(context.Context, *tenant.Tenant, tenant.SeriesBudget, int) containment.Standing
	Notifier     *notify.Client
	// Link is the address of the UI.
	Link  string
	Clock clock.Clock

	mu       sync.Mutex
	findings map[string]finding
}

// A finding is the outcome of the latest surveys of one tenant.
type finding struct {
	notices  []announce.Notice
	complete bool
}

// decides reports whether the finding tells if an alert fires. A count that may be too low can still raise one.
func (f finding) decides(n announce.Notice) bool {
	return f.complete || slices.ContainsFunc(f.notices, func(own announce.Notice) bool {
		return own.Alert.Annotations.Compare(n.Alert.Annotations) == 0
	})
}

// Run surveys and announces until ctx ends.
func (w *Budgets) Run(ctx context.Context) error {
	var surveys sync.WaitGroup
	defer surveys.Wait()
	surveys.Go(func() {
		for rest := announce.Every; clock.Sleep(ctx, rest); {
			began := w.Clock.Mono()
			w.surveyAll(ctx)
			rest = min(max(restFactor*(w.Clock.Mono()-began), announce.Every), longestRest)
		}
	})
	var findings map[string]finding
	announcer := announce.New(w.Notifier, w.Clock, func(n announce.Notice) announce.Role {
		t, exists := w.Tenant(n.Tenant)
		hasNone := !exists || len(t.Settings.SeriesBudgets) == 0
		if w.leads(n.Partition) && (hasNone || findings[n.Tenant].decides(n)) {
			return announce.Speaker
		}
		return announce.Blind
	})
	announce.KeepInLogs(announcer, budgetName, w.Replicas.All)
	for clock.Sleep(ctx, announce.Every) {
		w.mu.Lock()
		findings = w.findings
		w.mu.Unlock()
		var notices []announce.Notice
		for _, f := range findings {
			notices = append(notices, f.notices...)
		}
		announcer.Announce(ctx, w.Clock.Now().UnixMilli(), notices)
	}
	return nil
}

func (w *Budgets) leads(p model.Partition) bool {
	replica, ok := w.Replicas.Get(p)
	return ok && replica.Status().Leading
}

func (w *Budgets) surveyAll(ctx context.Context) {
	findings := map[string]finding{}
	var group errgroup.Group
	group.SetLimit(surveysAtOnce)
	for _, t := range w.TenantsWhere(func(t *tenant.Tenant) bool { return len(t.Settings.SeriesBudgets) > 0 }) {
		if w.leads(t.Layout.First()) {
			group.Go(func() error {
				found := w.survey(ctx, t)
				w.mu.Lock()
				defer w.mu.Unlock()
				findings[t.ID] = found
				return nil
			})
		}
	}
	_ = group.Wait() // None fails.
	w.mu.Lock()
	defer w.mu.Unlock()
	w.findings = findings
}

func (w *Budgets) survey(ctx context.Context, t *tenant.Tenant) finding {
	found := finding{complete: true}
	for _, b := range t.Settings.SeriesBudgets {
		standing := w.Survey(ctx, t, b, maxBudgetNotices)
		found.complete = found.complete && standing.Complete
		for _, use := range standing.Fullest {
			if use.IsNear() {
				found.notices = append(found.notices, announce.Notice{Tenant: t.ID, FoundFor: t, Partition: t.Layout.First(), Alert: w.alert(t, b, use)})
			}
		}
	}
	return found
}

func (w *Budgets) alert(t *tenant.Tenant, b tenant.SeriesBudget, use containment.Use) notify.Alert {
	outcome := "Beyond that its new series are rejected, and lost."
	if b.DryRun {
		outcome = "The budget is a dry run, so nothing is rejected."
	}
	return notify.Alert{
		StartsAt: w.Clock.Now().UnixMilli(),
		Labels:   model.FromStrings("alertname", budgetName, "severity", "warning", "label", b.Label, "value", use.Value),
		Annotations: model.FromStrings(
			"summary", fmt.Sprintf("%s=%q of tenant %s has %d active series, and a budget of %d. %s", b.Label, use.Value, t.ID, use.Series, use.Limit, outcome),
			"remedy", "Mend its sender, drop its unwanted series with metric_relabel_configs, or raise its limit in series_budgets.",
			"link", link.Site{URL: w.Link, Tenant: t.ID}.Budgets(),
		),
	}
}
