package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Restored counts what a restore has sent.
type Restored struct {
	Tenants    int   `json:"tenants"`
	RuleGroups int   `json:"rule_groups"`
	Points     int64 `json:"points"`
}

type restore struct {
	Manifest
	catalog *catalog.Catalog
	// replay sends the points that one partition has of some tenants.
	replay  func(context.Context, model.Partition, []*tenant.Tenant) error
	to      client.Cluster
	tenants []*tenant.Tenant
	points  atomic.Int64
	adding  sync.Mutex // to the manifest's silences
}

// Restore sends a backup's settings, points and rules to a cluster: those of some tenants, or with none named, of all.
//
// A tenant's limits are lifted while its history comes in. Its rules come last
// and start from the present, so they do not page for the time since the backup.
func Restore(ctx context.Context, from Store, to client.Cluster, only []string, progress Progress) (done Restored, err error) {
	m, err := loadManifest(ctx, from)
	if err != nil {
		return done, err
	}
	r := &restore{Manifest: m, to: to}
	r.replay = func(ctx context.Context, p model.Partition, users []*tenant.Tenant) error {
		if err := r.replayFile(ctx, from, p, users); err != nil {
			return fmt.Errorf("%s: %w", r.fileName(p), err)
		}
		return nil
	}
	return r.run(ctx, len(m.Archives), only, progress)
}

func (r *restore) run(ctx context.Context, partitions int, only []string, progress Progress) (done Restored, err error) {
	if err := r.plan(only); err != nil {
		return done, err
	}
	if len(only) == 0 && r.Tenant == "" {
		if err := r.restoreTemplate(ctx); err != nil {
			return done, err
		}
	}
	if err := r.eachTenant(ctx, r.liftLimits); err != nil {
		return done, err
	}
	replays, replaying := errgroup.WithContext(ctx)
	replays.SetLimit(2 * copyConcurrency)
	for i := range partitions {
		replays.Go(func() error {
			defer progress(partitions)
			p := model.Partition(i)
			users := slices.DeleteFunc(slices.Clone(r.tenants), func(t *tenant.Tenant) bool { return !mayHold(p, t) })
			if len(users) == 0 {
				return nil
			}
			if err := r.replay(replaying, p, users); err != nil {
				return fmt.Errorf("%w; the tenants' limits stay lifted until a restore ends", err)
			}
			return nil
		})
	}
	if err := replays.Wait(); err != nil {
		return done, err
	}
	done = Restored{Tenants: len(r.tenants), Points: r.points.Load()}
	for _, t := range r.tenants {
		done.RuleGroups += len(r.catalog.RuleGroups(t.ID))
	}
	return done, r.eachTenant(ctx, r.finish)
}

func (r *restore) plan(only []string) (err error) {
	r.catalog, err = catalog.New(catalog.Config{}, r.Catalog)
	if err != nil {
		return err
	}
	for _, id := range only {
		t, ok := r.catalog.Tenant(id)
		if !ok {
			return fmt.Errorf("the backup has no tenant %q", id)
		}
		r.tenants = append(r.tenants, t)
	}
	if len(only) == 0 {
		r.tenants = r.catalog.Tenants()
	}
	return nil
}

func (r *restore) eachTenant(ctx context.Context, do func(context.Context, *tenant.Tenant) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(32)
	for _, t := range r.tenants {
		all.Go(func() error { return do(ctx, t) })
	}
	return all.Wait()
}

func (r *restore) configure(ctx context.Context, id string, o tenant.Overrides) error {
	body, err := json.Marshal(o)
	if err != nil {
		return err
	}
	return send(ctx, r.to, http.MethodPut, tenantPath(id), body)
}

const tenantsPath = "/admin/tenants"

func tenantPath(id string) string { return tenantsPath + "/" + url.PathEscape(id) }

func writeLimits() []string {
	return []string{
		"max_series", "max_new_series_per_second", "max_points_per_second",
		"max_labels_per_series", "max_label_bytes", "max_rules", "max_rule_bytes", "max_stored_bytes", "max_dashboard_bytes", "rejected_metrics",
	}
}

// restoreTemplate sets the defaults. It leaves the tenants that are here already their retention, if that is longer.
func (r *restore) restoreTemplate(ctx context.Context) error {
	var tenants []struct{}
	var here tenant.Settings
	if err := get(ctx, r.to, tenantsPath, &tenants); err != nil {
		return err
	}
	if err := get(ctx, r.to, tenantPath(tenant.Template), &here); err != nil {
		return err
	}
	o := r.Catalog.Template.Merge(nil)
	if len(tenants) > 0 && here.RetentionDays > r.catalog.Template().RetentionDays {
		delete(o, "retention_days")
	}
	return r.configure(ctx, tenant.Template, o)
}

// liftLimits gives a tenant its settings from the backup, but no write limits. If the tenant already has a larger
// shard size or a longer retention in this cluster, it keeps them: a shard size cannot be lowered, and a shorter
// retention would delete points.
func (r *restore) liftLimits(ctx context.Context, t *tenant.Tenant) error {
	var here tenant.Settings
	err := get(ctx, r.to, tenantPath(t.ID), &here)
	exists := err == nil
	if client.StatusOf(err) == http.StatusNotFound {
		err = get(ctx, r.to, tenantPath(tenant.Template), &here)
	}
	if err != nil {
		return err
	}

	o := r.catalog.Overrides(t.ID).Merge(nil)
	for _, name := range writeLimits() {
		o[name] = json.RawMessage("0")
	}
	o["rejected_metrics"] = json.RawMessage("[]")
	if here.Partitions > t.Settings.Partitions {
		delete(o, "partitions")
	}
	if here.RetentionDays < t.Settings.RetentionDays {
		o["retention_days"] = json.RawMessage(fmt.Sprint(t.Settings.RetentionDays))
	} else if exists && here.RetentionDays > t.Settings.RetentionDays {
		delete(o, "retention_days")
	}
	return r.configure(ctx, t.ID, o)
}

func (r *restore) finish(ctx context.Context, t *tenant.Tenant) error {
	// The silences must be in place before any rule can fire.
	if err := r.restorePager(ctx, t.ID); err != nil {
		return err
	}
	for _, g := range r.catalog.RuleGroups(t.ID) {
		path := "/prometheus/config/v1/rules/" + url.PathEscape(g.Namespace)
		if err := send(ctx, r.to.As(t.ID), http.MethodPost, path, g.YAML); err != nil {
			return err
		}
	}
	o := tenant.Overrides{}
	for _, name := range writeLimits() {
		o[name] = r.catalog.Overrides(t.ID)[name] // Without one it is null, and the default again.
	}
	return r.configure(ctx, t.ID, o)
}

func (r *restore) replayFile(ctx context.Context, from Store, p model.Partition, users []*tenant.Tenant) error {
	body, err := from.open(ctx, r.fileName(p))
	if err != nil {
		return err
	}
	defer body.Close()
	if r.Tenant != "" {
		if err := r.saveDashboards(ctx, users[0], r.Archives[p].Dashboards); err != nil {
			return err
		}
		return r.resend(ctx, readExtract(body, r.Archives[p].SHA256), users[0])
	}
	replica, err := unpackReplica(p, body, &r.Archives[p].SHA256, func(dir vfs.FS) error {
		return unpackEarlier(ctx, from, p, r.Archives[p].Earlier, dir)
	})
	if err != nil {
		return err
	}
	return r.replayReplica(ctx, replica, users)
}

// replayReplica also closes the replica.
func (r *restore) replayReplica(ctx context.Context, replica *tempReplica, users []*tenant.Tenant) error {
	defer replica.Close()
	for _, t := range users {
		dashboards, err := replica.dashboardsOf(t)
		if err != nil {
			return err
		}
		if err := r.saveDashboards(ctx, t, dashboards); err != nil {
			return err
		}
		if err := r.resend(ctx, replica.seriesOf(ctx, t), t); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) resend(ctx context.Context, each eachSeries, t *tenant.Tenant) error {
	sent, err := resend(ctx, each, r.to, t)
	r.points.Add(sent)
	return err
}
