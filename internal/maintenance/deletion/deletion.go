// Package deletion takes the deletion of series, or of a tenant, to each of the tenant's partitions.
//
// A deletion is an entry in a partition's log, so queries see it exactly as they see an acknowledged write. Package
// shard hides the points at once, and purges them later.
//
// Deleting series is not atomic: if it fails, some partitions may have done their part, and the caller must repeat it.
// Deleting a tenant is. It begins as one change of the catalog, which hides the tenant and keeps its name from being
// used. The catalog's leader then tells the partitions for as long as it takes, and frees the name.
//
// The catalog, and the bucket if there is one, also keep each deletion until every replica has it, in case of a recovery from one that does not.
package deletion

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/leadercall"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	method rpc.Method = "deletion"

	timeout = 10 * time.Second
	// settleTime lets every node hear that a tenant is deleted, and finish the writes and rule evaluations that it had
	// begun, before the partitions are told. The partitions refuse a write that comes later than that.
	settleTime = time.Second
	maxTenants = 16
	// resolveTimeout keeps an Alertmanager that is down from holding up a deletion. The alerts then lapse there.
	resolveTimeout = 3 * time.Second
)

// Config connects a Service to its node.
type Config struct {
	Self     Writer
	Catalog  *catalog.Catalog
	Network  *rpc.Network
	Replicas *partition.Set
	// ClusterVersion says which formats may be written.
	ClusterVersion func() release.Version
	// Bucket is nil if the node has none.
	Bucket bucket.Bucket
	// MayDelete reports whether there is evidence that no copy of the cluster shares the bucket. See blockstore.Claim.
	MayDelete func() bool
	// Now dates the traces of deletions. Without it they leave none.
	Now func() time.Time
	// EvaluatedThrough returns a time after which a tenant's rules have finished no window, or 0 if it knows none.
	EvaluatedThrough func(ctx context.Context, tenant string) int64
	// Admit is losses.Service.AdmitDeletion.
	Admit func(context.Context, *tenant.Tenant, shard.Deletion) error
	// CheckUnshared is losses.Service's.
	CheckUnshared func(context.Context) error
	// Leading reports whether this node leads the catalog.
	Leading func() bool
	// Resolve tells a tenant's Alertmanagers that some pages have ended.
	Resolve func(ctx context.Context, tenant string, pages []*rulestate.Page) error
	Logger  *slog.Logger
}

// A Service sends deletions to the partitions, and serves those that are sent to this node's replicas.
type Service struct {
	cfg Config
	// copies put deletions into the bucket, and heads rewrite the partitions' heads there.
	copies, heads *errands
}

// A request is for one partition. It deletes Series, which is an encoded shard.Deletion, or without that the whole Tenant.
type request struct {
	Partition      model.Partition `json:"partition"`
	Series         []byte          `json:"series,omitempty"`
	Tenant         string          `json:"tenant,omitempty"`
	CatalogVersion uint64          `json:"catalog_version,omitempty"`
	// Rule, if there is one, must still be in force as the Series are deleted.
	Rule *tenant.BoundRule `json:"rule,omitempty"`
	// Generation is that of the tenant whose Series are meant.
	Generation *uint64 `json:"generation,omitempty"`
	// Epochs are 0 before cluster version 12.
	Epochs catalog.DeletionEpochs `json:"epochs,omitzero"`
	// GapTerm, from cluster version 12, says that a promoted tenant inherits the deletion. See partition.Replica.DeleteInherited.
	GapTerm uint64 `json:"gap_term,omitempty"`
}

// timeout allows for the wait of a deletion of series behind slow writes.
func (r request) timeout() time.Duration {
	if r.Series != nil {
		return timeout + partition.LongestGrace
	}
	return timeout
}

// A reply says whether a replica led the partition, and has committed the deletion.
type reply struct {
	Committed bool `json:"committed"`
	// ShardSize is the largest for which the partition has a fence of the tenant, or 0.
	ShardSize int `json:"shard_size,omitempty"`
	// At is how far its log had come.
	At catalog.LogPosition `json:"at,omitzero"`
}

func (r reply) IsLeaders() bool { return r.Committed }

// New returns a Service, which answers other nodes at once.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg, copies: newErrands(), heads: newErrands()}
	rpc.HandleJSON(cfg.Network, method, s.serve)
	return s
}

func (s *Service) serve(ctx context.Context, _ rpc.NodeID, r request) (reply, error) {
	replica, ok := s.cfg.Replicas.Get(r.Partition)
	if !ok {
		return reply{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout())
	defer cancel()
	err := s.propose(ctx, replica, r)
	if _, follows := errors.AsType[*multiraft.NotLeader](err); follows {
		return reply{}, nil
	}
	status := replica.Status()
	at := catalog.LogPosition{Term: status.Term, Index: status.Applied}
	if err == nil {
		s.heads.run(ctx, replica.SaveHead) // If it fails, sealing the deletion's period does the same.
	}
	return reply{Committed: err == nil, ShardSize: replica.FencedShardSize(r.Tenant), At: at}, err
}

func (s *Service) propose(ctx context.Context, replica *partition.Replica, r request) error {
	if r.Series == nil {
		return s.deleteTenant(ctx, replica, r)
	}
	d, err := shard.DecodeDeletion(r.Series)
	if err != nil {
		return err
	}
	if r.Generation != nil {
		ctx = tenant.WithCaller(ctx, &tenant.Caller{Tenant: d.Tenant, Generation: *r.Generation, Epoch: &r.Epochs.Own})
		// A write of an earlier epoch could bring the points back.
		if err := replica.RaiseEpochs(ctx, partition.LeastEpoch{Tenant: d.Tenant, Generation: *r.Generation, Epoch: r.Epochs.Least}); err != nil {
			return err
		}
	}
	if r.GapTerm != 0 {
		return replica.DeleteInherited(ctx, *d, r.GapTerm)
	}
	return replica.DeleteSeriesIf(ctx, *d, s.checkOf(r))
}

// deleteTenant resolves the tenant's pages before they leave the log, since only the log can tell the next attempt of them. It does
// so again afterwards, in case a request of the dispatcher's was still on its way.
func (s *Service) deleteTenant(ctx context.Context, replica *partition.Replica, r request) error {
	// A request that comes very late does nothing, and the pages that it finds are a later tenant's.
	pages := replica.Rules().Pages(r.Tenant)
	var unresolved error
	if replica.Status().Leading && replica.DeletedAt(r.Tenant) < r.CatalogVersion && s.cfg.Catalog.PendingDeletion(r.Tenant) == r.CatalogVersion {
		unresolved = s.resolve(ctx, r.Tenant, pages)
		pages = replica.Rules().Pages(r.Tenant)
	}
	if err := replica.DeleteTenant(ctx, r.Tenant, r.CatalogVersion); err != nil {
		return err
	}
	if unresolved == nil && len(replica.Rules().Pages(r.Tenant)) == 0 {
		unresolved = s.resolve(ctx, r.Tenant, pages)
	}
	if unresolved != nil {
		s.cfg.Logger.Warn("a deleted tenant's alerts could not be resolved, and will lapse in Alertmanager", "tenant", r.Tenant, "error", unresolved)
	}
	return nil
}

func (s *Service) resolve(ctx context.Context, tenant string, pages []*rulestate.Page) error {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	return s.cfg.Resolve(ctx, tenant, pages)
}

// DeleteSeries returns nil once every partition has committed the deletion. It chooses d.ID, and binds the selectors to
// the tenant by d.ReplicaLabel.
func (s *Service) DeleteSeries(ctx context.Context, d shard.Deletion) error {
	return s.deleteSeries(ctx, d, catalog.BeginDeletion{})
}

// RepeatDeletion is DeleteSeries for one that another cluster has made. The arguments are as in catalog.BeginDeletion. It does not
// wait for a recovery or a promotion's gap to end, since that takes the very cluster whose points these are.
func (s *Service) RepeatDeletion(ctx context.Context, d shard.Deletion, by *catalog.Run, ofCopy bool) error {
	return s.deleteSeries(ctx, d, catalog.BeginDeletion{Repeats: by, OfCopy: by != nil && ofCopy})
}

// deletionTakes is longer than a deletion takes to reach every partition that has a leader. Without one, no rule is evaluated.
const deletionTakes = 30 * time.Second

func (s *Service) deleteSeries(ctx context.Context, d shard.Deletion, begin catalog.BeginDeletion) error {
	if err := d.Check(); err != nil {
		return err
	}
	// An old copy of the catalog could lack the tenant, or partitions that it has been given.
	if err := s.cfg.Catalog.Sync(ctx); err != nil {
		return err
	}
	t, ok := s.cfg.Catalog.Tenant(d.Tenant)
	if err := tenant.CheckCaller(ctx); err != nil || !ok {
		return err
	}
	if err := s.admit(ctx, t, d, begin); err != nil {
		return err
	}
	d.ID, d.ReplicaLabel = rand.Uint64(), &t.Settings.HAReplicaLabel
	recent := catalog.RecentDeletion{ID: d.ID, Series: d.Encode(), Tenant: t.ID, Version: t.Generation}
	// Otherwise each retry of a deletion that has no room would cost the partitions a tombstone.
	err := s.cfg.Catalog.CheckDeletionRoom(recent, t.Settings.Partitions)
	if err != nil {
		return err
	}
	begin.ID, begin.Tenant, begin.Asked = d.ID, t.ID, d.Rule == nil && !s.cfg.ClusterVersion().WritesV11()
	if begin.Asked && s.cfg.Now != nil {
		begin.Trace = new(tenant.NewTrace(d.Selectors, d.MaxT, s.cfg.Now().Add(deletionTakes).UnixMilli()))
	}
	epochs, err := s.cfg.Catalog.BeginDeletion(ctx, begin)
	if err != nil {
		return err
	}
	r := request{Tenant: t.ID, Series: recent.Series, Rule: d.Rule, Generation: &t.Generation, Epochs: epochs}
	if begin.Repeats != nil && !begin.OfCopy {
		r.GapTerm = t.Region.Term
	}
	recent.Committed, err = s.send(ctx, t.ID, t.Settings.Partitions, r)
	if err == nil {
		recent.Through = min(d.MaxT, s.cfg.EvaluatedThrough(ctx, t.ID))
		err = s.note(ctx, recent)
	}
	if err != nil {
		return fmt.Errorf("some of the points may not be deleted yet, so send the request again: %w", err)
	}
	return nil
}

func (s *Service) admit(ctx context.Context, t *tenant.Tenant, d shard.Deletion, begin catalog.BeginDeletion) error {
	if begin.Repeats != nil {
		return s.cfg.CheckUnshared(ctx)
	}
	return s.cfg.Admit(ctx, t, d)
}

// Run finishes the deletions of tenants while this node leads the catalog, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for {
		pending := s.cfg.Catalog.PendingDeletions()
		if !clock.Sleep(ctx, settleTime) {
			return nil
		}
		if !s.cfg.Leading() {
			continue
		}
		var all errgroup.Group
		all.SetLimit(maxTenants)
		for id, d := range pending {
			all.Go(func() error { return s.finish(ctx, id, d) })
		}
		if err := all.Wait(); err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn("the deletion of a tenant is not finished, and will be tried again", "error", err)
		}
	}
}

func (s *Service) finish(ctx context.Context, id string, d catalog.DeletedTenant) error {
	committed, err := s.send(ctx, id, d.ShardSize, request{Tenant: id, CatalogVersion: d.Version})
	if err == nil {
		err = s.note(ctx, catalog.RecentDeletion{ID: rand.Uint64(), Tenant: id, Version: d.Version, Committed: committed})
	}
	if err != nil {
		return fmt.Errorf("tenant %s: %w", id, err)
	}
	return s.cfg.Catalog.Apply(ctx, catalog.Change{FinishDeletion: &catalog.FinishDeletion{Tenant: id, Version: d.Version}})
}

// send has each of a tenant's partitions commit a request. The shard size is the one that the tenant should have, and
// not its layout's: during a resharding, points reach the new partitions before the catalog has the new span.
// The partitions may know of a still larger one, which the catalog has lost in a recovery.
func (s *Service) send(ctx context.Context, id string, shardSize int, r request) (map[model.Partition]catalog.LogPosition, error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout())
	defer cancel()
	cluster := s.cfg.Catalog.Cluster()
	committed := map[model.Partition]catalog.LogPosition{}
	for len(committed) < min(shardSize, cluster.Partitions) {
		partitions := tenant.NewLayout(id, cluster.Seed, cluster.Partitions, tenant.FirstSpan(shardSize)).Partitions()[len(committed):]
		replies := make([]reply, len(partitions))
		var all errgroup.Group
		for i, p := range partitions {
			own := r
			own.Partition = p
			all.Go(func() (err error) {
				replies[i], err = s.commit(ctx, own)
				return err
			})
		}
		if err := all.Wait(); err != nil {
			return nil, err
		}
		for i, p := range partitions {
			committed[p], shardSize = replies[i].At, max(shardSize, replies[i].ShardSize)
		}
	}
	return committed, nil
}

func (s *Service) commit(ctx context.Context, r request) (reply, error) {
	answer, err := leadercall.Call[reply](ctx, s.cfg.Network, s.cfg.Catalog.Replicas(r.Partition), method, r)
	if err != nil {
		return reply{}, fmt.Errorf("partition %d: %w", r.Partition, err)
	}
	return answer, nil
}
