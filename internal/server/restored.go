package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/tenant"
)

// mostBackAtOnce bounds the tenants in one change of the catalog.
const mostBackAtOnce = 5000

var errAwaitsSettings = errors.New("the cluster was founded for a restore, and takes no points until that has loaded the tenants' " +
	"settings; if tidemark init --from has failed, run it again")

// A restoredIntake keeps senders out until a restore has loaded their settings, and tells the catalog when they are back.
type restoredIntake struct {
	writeapi.Intake
	catalog *catalog.Catalog
	clock   clock.Clock
	// wasClosed says that the cluster awaited its settings when the node started. It never does so again.
	wasClosed bool

	mu sync.Mutex
	// back has the awaited tenants that have written since the last report.
	back map[string]bool
}

func (n *node) watchRestoredSenders(in writeapi.Intake) writeapi.Intake {
	watching := &restoredIntake{Intake: in, catalog: n.catalog, clock: n.time, wasClosed: n.catalog.AwaitsSettings(), back: map[string]bool{}}
	n.tasks = append(n.tasks, watching.report)
	return watching
}

func (in *restoredIntake) Accept(ctx context.Context, r intake.Request) (intake.Written, error) {
	if in.wasClosed && !r.Verbatim && in.catalog.AwaitsSettings() {
		return intake.Written{}, errAwaitsSettings
	}
	written, err := in.Intake.Accept(ctx, r)
	if r.Backfill || written.Points+written.Histograms == 0 {
		return written, err
	}
	if t, ok := in.catalog.Tenant(r.Tenant); ok && t.Awaiting.Since != 0 && t.Awaiting.Back == 0 {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.back[t.ID] = true
	}
	return written, err
}

// reportRestoredSites tells the catalog when a tenant whose first partition this node leads has as many sites as its backup had.
func (n *node) reportRestoredSites(ctx context.Context) error {
	var lacking []*tenant.Tenant
	for version := uint64(0); clock.Sleep(ctx, time.Second); {
		if now := n.catalog.Version(); now != version {
			version, lacking = now, n.catalog.TenantsWhere(func(t *tenant.Tenant) bool { return t.Awaiting.LacksSites() })
		}
		change := catalog.EndAwaiting{AllBack: map[string]int64{}}
		for _, t := range lacking {
			if r, ok := n.replicas.Get(t.Layout.First()); ok && r.Status().Leading && len(change.AllBack) < mostBackAtOnce {
				if sites, latest := r.Watermark().Sites(t.ID); sites >= t.Awaiting.Source.Sites {
					change.AllBack[t.ID] = latest
				}
			}
		}
		if len(change.AllBack) > 0 {
			_ = n.catalog.Apply(ctx, catalog.Change{EndAwaiting: &change}) // The next turn tries again.
		}
	}
	return nil
}

// report makes one change a second at most, however many tenants return.
func (in *restoredIntake) report(ctx context.Context) error {
	for clock.Sleep(ctx, time.Second) {
		in.mu.Lock()
		ids := slices.Collect(maps.Keys(in.back))
		in.mu.Unlock()
		change := catalog.EndAwaiting{Tenants: ids[:min(len(ids), mostBackAtOnce)], At: in.clock.Now().UnixMilli()}
		if len(ids) == 0 || in.catalog.Apply(ctx, catalog.Change{EndAwaiting: &change}) != nil {
			continue
		}
		in.mu.Lock()
		for _, id := range change.Tenants {
			delete(in.back, id)
		}
		in.mu.Unlock()
	}
	return nil
}
