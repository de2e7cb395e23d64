package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Restored says what a restore has sent, and what it could not.
type Restored struct {
	// Marked says that the answers about the time since the backup are marked.
	Marked     bool  `json:"marked,omitempty"`
	Tenants    int   `json:"tenants"`
	RuleGroups int   `json:"rule_groups"`
	Points     int64 `json:"points"`
	// Tokens counts those that the cluster lacked. They may only write until they are confirmed.
	Tokens int `json:"tokens"`
	// LeftOut has a sentence for each thing that the source had, or should have had, and that the cluster has not got.
	LeftOut []string `json:"left_out,omitempty"`
	// Kept names the later edits that stay, and Replaced what the cluster had and the backup has taken the place of.
	Kept     []string `json:"kept,omitempty"`
	Replaced []string `json:"replaced,omitempty"`
}

// RestoreOptions say how much of a backup to restore.
type RestoreOptions struct {
	// Only names the tenants. Without any, all are restored.
	Only []string
	// Replace undoes the edits that are later than the backup.
	Replace bool
	// NoGap says that the source took no points after the backup began, so that answers about that time need no mark.
	NoGap bool
	// SettingsOnly stops before the points, once the senders have been let in.
	SettingsOnly bool
	// SecretsKey is the text of that which the secrets were encrypted with, if it is not the cluster's.
	SecretsKey string
	// Waiting, unless nil, is told now and then why points are being sent again.
	Waiting func(reason error)
	// LoadOrder is rules.LoadOrder.
	LoadOrder func(groups [][]byte) []int
}

type restore struct {
	Manifest
	catalog *catalog.Catalog
	// aroundPoints is given the function that replays all partitions.
	aroundPoints func(ctx context.Context, load func() error) error
	// unsealedUntil is a time up to which a bucket may lack points that its cluster had acknowledged. It is 0 for a backup.
	unsealedUntil int64
	// byID has the tenants, once they are configured.
	byID map[string]*tenant.Tenant
	// replay sends the points that one partition has. It is given the tenants that the catalog places there.
	replay  func(context.Context, model.Partition, []*tenant.Tenant) error
	to      client.Cluster
	how     RestoreOptions
	tenants []*tenant.Tenant
	here    target
	// withTemplate says that the cluster gets what the backup has for all tenants.
	withTemplate bool
	isFirstRound bool
	// defaults are the cluster's, once the backup's have been restored.
	defaults tenant.Settings
	// lineages are those of the tenants and the template, as the restore began.
	lineages   map[string]lineage
	lostBlocks client.LostBlocks

	// mu guards the rest, and the manifest's silences.
	mu   sync.Mutex
	done Restored
	// baselines has, by tenant, the sums that the backup's catalog does not give.
	baselines map[string]catalog.Sums
	// interim has the baselines that saveSettingsBaseline has saved.
	interim map[string]catalog.Baseline
	// suspended has the tenants whose retention_rules wait for their rule groups.
	suspended map[string]bool
	// configured has the tenants whose settings may have been replaced.
	configured map[string]bool
	// reaches are those of the tenants that the cluster has taken.
	reaches map[string]reach
	// putOff has the tenants that the first round leaves to the second. See rounds.go.
	putOff map[string]bool
	// announced has the last announcement of each tenant's Datadog hosts. See hosttags.go.
	announced map[string]map[string]hosttags.Announcement
	// points counts each tenant's that have been stored.
	points map[string]int64
	// tooOld counts each tenant's points that are beyond that.
	tooOld map[string]int64
	// recoveredAt has, by tenant, the time of the latest recovery of its partitions in the source.
	recoveredAt map[string]int64
	// sources has what the partitions show of each tenant's senders.
	sources map[string]tenant.SourceState
	// lacksPoints has the tenants of which a replica could not be sent whole.
	lacksPoints map[string]bool
}

// Restore sends a backup's settings, points and rules to a cluster.
// It goes on past what is damaged, missing or refused. It fails only if the store or the cluster does.
//
// A tenant's limits do not apply to its history. Its rules come last
// and wait for its senders, so they do not page for the time since the backup.
func Restore(ctx context.Context, from Store, to client.Cluster, how RestoreOptions, progress Progress) (done Restored, err error) {
	m, err := loadManifest(ctx, from)
	r := &restore{Manifest: m, to: to, how: how}
	if errors.Is(err, errLaterRunUnknown) {
		r.leaveOut("whatever a later run may have put in this place: %v", err)
	} else if err != nil {
		return done, err
	}
	r.aroundPoints = func(_ context.Context, load func() error) error { return load() }
	r.replay = func(ctx context.Context, p model.Partition, users []*tenant.Tenant) error {
		if len(users) == 0 {
			return nil
		}
		users = slices.DeleteFunc(users, func(t *tenant.Tenant) bool { return slices.Contains(m.LaterTenants, t.ID) })
		return r.goOn(r.replayFile(ctx, from, p, users), "%s", r.fileName(p))
	}
	return r.run(ctx, len(m.Archives), progress)
}

func (r *restore) run(ctx context.Context, partitions int, progress Progress) (Restored, error) {
	if err := r.openSecrets(ctx); err != nil {
		return Restored{}, err
	}
	if err := r.plan(); err != nil {
		return Restored{}, err
	}
	if err := r.traceLineages(ctx); err != nil {
		return Restored{}, err
	}
	if r.withTemplate = r.takesTemplate(); r.withTemplate {
		_ = r.goOn(r.checkSecrets(tenant.Template), "the default alertmanager_urls") // It is no outage.
		if err := r.goOn(r.restoreTemplate(ctx), "the default settings"); err != nil {
			return Restored{}, err
		}
	}
	err := r.load(ctx, partitions, progress)
	if err == nil && r.withTemplate && !r.how.SettingsOnly {
		err = r.saveBaseline(ctx, tenant.Template)
	}
	r.done.Tenants = len(r.tenants)
	for _, points := range r.points {
		r.done.Points += points
	}
	for id, points := range r.tooOld {
		r.leaveOut("%d points of tenant %s, which are beyond its retention_days; raise that and restore again if you want them", points, id)
	}
	for _, list := range []*[]string{&r.done.LeftOut, &r.done.Kept, &r.done.Replaced} {
		slices.Sort(*list)
		*list = slices.Compact(*list)
	}
	return r.done, err
}

// namesTenants reports whether the restore is of some tenants, and not of a cluster.
func (r *restore) namesTenants() bool { return len(r.how.Only) > 0 || r.Tenant != "" }

func (r *restore) load(ctx context.Context, partitions int, progress Progress) error {
	if err := get(ctx, r.to, tenantPath(tenant.Template), &r.defaults); err != nil {
		return err
	}
	if err := r.eachTenant(ctx, r.begin); err != nil {
		return err
	}
	r.tenants = slices.DeleteFunc(r.tenants, func(t *tenant.Tenant) bool { return !r.configured[t.ID] })
	if err := r.admitSenders(ctx); err != nil || r.how.SettingsOnly {
		return err
	}
	r.byID = map[string]*tenant.Tenant{}
	for _, t := range r.tenants {
		r.byID[t.ID] = t
	}
	if err := r.aroundPoints(ctx, func() error { return r.loadPoints(ctx, partitions, progress) }); err != nil {
		return err
	}
	return r.finishDue(ctx)
}

// replayAll sends the points of every partition.
func (r *restore) replayAll(ctx context.Context, partitions int, progress Progress) error {
	replays, replaying := errgroup.WithContext(ctx)
	replays.SetLimit(2 * copyConcurrency)
	for i := range partitions {
		replays.Go(func() error {
			defer progress(partitions)
			p := model.Partition(i)
			users := slices.DeleteFunc(slices.Clone(r.tenants), func(t *tenant.Tenant) bool { return !mayHold(p, t) })
			if replaying.Err() != nil {
				return replaying.Err()
			}
			return crashguard.Catch(func() error { return r.replay(replaying, p, r.dueOf(users)) })
		})
	}
	return errors.Join(replays.Wait(), context.Cause(ctx))
}

func (r *restore) plan() (err error) {
	r.baselines, r.interim = map[string]catalog.Sums{}, map[string]catalog.Baseline{}
	r.configured = map[string]bool{}
	r.suspended = map[string]bool{}
	r.reaches, r.sources = map[string]reach{}, map[string]tenant.SourceState{}
	r.points, r.tooOld = map[string]int64{}, map[string]int64{}
	r.recoveredAt, r.lacksPoints = map[string]int64{}, map[string]bool{}
	r.catalog, err = catalog.New(catalog.Config{}, r.Catalog)
	if err != nil {
		return err
	}
	for _, id := range r.how.Only {
		t, ok := r.catalog.Tenant(id)
		if !ok {
			return fmt.Errorf("the backup has no tenant %q", id)
		}
		r.tenants = append(r.tenants, t)
	}
	if len(r.how.Only) == 0 {
		r.tenants = slices.Clone(r.catalog.Tenants())
	}
	return nil
}

// traceLineages must precede any change of the cluster.
func (r *restore) traceLineages(ctx context.Context) error {
	if err := r.readTarget(ctx); err != nil {
		return err
	}
	r.lineages = map[string]lineage{tenant.Template: r.here.lineageOf(tenant.Template, r.Manifest)}
	for _, t := range r.tenants {
		r.lineages[t.ID] = r.here.lineageOf(t.ID, r.Manifest)
	}
	r.tenants = slices.DeleteFunc(r.tenants, r.staysDeleted)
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

// note runs a function that uses what the goroutines of a restore share.
func (r *restore) note(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *restore) leaveOut(format string, args ...any) {
	r.tell(&r.done.LeftOut, format, args...)
}

func isOutage(err error) bool { return errors.As(err, new(outage)) }

// goOn takes the error of restoring one thing, which it names. It returns an outage, and notes anything else as left out.
func (r *restore) goOn(err error, format string, args ...any) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), err)
	if isOutage(err) {
		return err
	}
	r.leaveOut("%v", err)
	return nil
}

func (r *restore) begin(ctx context.Context, t *tenant.Tenant) error {
	now, err := r.restoreSettings(ctx, t)
	if err == nil {
		err = r.restoreNotes(ctx, t, now)
	}
	if err == nil && r.unsealedUntil != 0 {
		err = r.restoreMark(ctx, t)
	}
	if err == nil {
		var kept reach
		kept, err = r.askReach(ctx, t.ID, now.Retention())
		r.note(func() { r.reaches[t.ID] = kept })
	}
	return r.goOn(err, "all of tenant %s", t.ID)
}

func (r *restore) finish(ctx context.Context, t *tenant.Tenant) error {
	if err := r.goOn(r.restoreMark(ctx, t), "the mark on the answers of tenant %s, which lack what a recovery has lost", t.ID); err != nil {
		return err
	}
	if err := r.goOn(r.repeatAnnouncements(ctx, t.ID), "the tags of the Datadog hosts of tenant %s, until each announces them", t.ID); err != nil {
		return err
	}
	// The silences must be in place before any rule can fire.
	_ = r.goOn(r.checkSecrets(t.ID), "the pager, its silences and any alertmanager_urls of tenant %s", t.ID) // It is no outage.
	if err := r.goOn(r.restorePager(ctx, t.ID), "the pager of tenant %s", t.ID); err != nil {
		return err
	}
	if err := r.goOn(r.leaveToRestoredRecords(ctx, t.ID), "the times of the lost edits of the rules of tenant %s", t.ID); err != nil {
		return err
	}
	if err := r.restoreRuleGroups(ctx, t.ID); err != nil {
		return err
	}
	err := r.resumeRetentionRules(ctx, t.ID)
	if err := r.goOn(err, "the retention_rules of tenant %s, which wait until you set restoring=null", t.ID); err != nil {
		return err
	}
	return r.saveBaseline(ctx, t.ID)
}

func (r *restore) restoreRuleGroups(ctx context.Context, id string) error {
	present, backup := r.here.SumsOf(id), r.Catalog.SumsOf(id)
	updatedAt := map[catalog.Item]int64{}
	for _, g := range r.here.RuleGroups[id] {
		updatedAt[catalog.GroupItem(g)] = g.UpdatedAt
	}
	groups := r.catalog.RuleGroups(id)
	var texts [][]byte
	for _, g := range groups {
		texts = append(texts, g.YAML.Bytes())
	}
	for _, i := range r.how.LoadOrder(texts) {
		g := groups[i]
		item := catalog.GroupItem(g)
		if err := r.goOn(r.insertLostEdit(ctx, g), "the lost edit of %s of tenant %s", item, id); err != nil {
			return err
		}
		if !r.takes(id, item, edition{present[item], updatedAt[item]}, edition{backup[item], g.UpdatedAt}) {
			continue
		}
		var err error
		if present[item] != backup[item] {
			err = r.sendGroup(ctx, g, r.dateLostEdit(g, updatedAt[item])...)
		}
		if err == nil {
			r.note(func() { r.done.RuleGroups++ })
		}
		if err := r.goOn(err, "%s of tenant %s", item, id); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) sendGroup(ctx context.Context, g *catalog.RuleGroup, headers ...string) error {
	return sendVerbatim(ctx, r.to.As(g.Tenant), http.MethodPost, "/prometheus/config/v1/rules/"+pathSegment(g.Namespace), g.YAML.Bytes(), headers...)
}

func (r *restore) replayFile(ctx context.Context, from Store, p model.Partition, users []*tenant.Tenant) error {
	a := r.Archives[p]
	if r.Tenant != "" {
		r.noteRecovery(users, a.RecoveredAt)
		r.noteSource(r.Tenant, a.Source)
		for _, name := range a.Lost {
			r.noteLacking(users...)
			r.leaveOut("block %s of partition %d, which was lost before the backup was taken", name, p)
		}
		if err := r.saveDashboards(ctx, users[0], a.Dashboards, func(string) int64 { return r.Began.UnixMilli() }); err != nil {
			return err
		}
	}
	body, err := from.open(ctx, r.fileName(p))
	if err != nil {
		r.noteLacking(users...)
		return err
	}
	defer body.Close()
	if r.Tenant != "" {
		return r.resend(ctx, readExtract(body, a.SHA256), users[0], r.expiredBefore(users[0], r.Began, timeline.Timeline{}))
	}
	replica, err := unpackReplica(p, body, &a.SHA256, func(dir vfs.FS) error { return unpackEarlier(ctx, from, p, a.Earlier, dir) })
	if err != nil {
		r.noteLacking(users...)
		return err
	}
	return r.replayReplica(ctx, replica, users, r.Began)
}

// replayReplica also closes the replica, whose contents are as of some time.
func (r *restore) replayReplica(ctx context.Context, replica *tempReplica, users []*tenant.Tenant, asOf time.Time) error {
	defer replica.Close()
	r.noteRecovery(users, replica.recoveredAt)
	for _, t := range users {
		if !r.isDue(t) {
			continue
		}
		r.noteSource(t.ID, replica.sourceOf(t))
		for _, b := range replica.lostOf(t) {
			r.leaveOut("the points of tenant %s from %s to %s in block %s of partition %d, which is missing or damaged",
				t.ID, formatMillis(b.MinT), formatMillis(b.MaxT), b.Name, replica.partition)
		}
		dashboards, err := replica.dashboardsOf(t)
		if err == nil {
			err = r.saveDashboards(ctx, t, dashboards, replica.savedAt(t))
		}
		if err := r.goOn(err, "the dashboards of tenant %s", t.ID); err != nil {
			return err
		}
		err = r.resend(ctx, replica.seriesOf(ctx, t), t, r.expiredBefore(t, asOf, replica.timeline))
		if len(replica.lostOf(t)) > 0 {
			r.noteLacking(t)
		}
		if err := r.goOn(err, "some points of tenant %s in partition %d", t.ID, replica.partition); err != nil {
			return err
		}
	}
	return nil
}

func formatMillis(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
