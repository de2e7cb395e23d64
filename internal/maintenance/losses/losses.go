// Package losses keeps a recovery open until the operator ends it.
//
// A log that goes back leaves a branch behind, whose sealed points are set aside in the bucket. Nothing can order a deletion on one
// branch against the blocks of another, so the question is never allowed to arise.
//
// Invariants:
//   - A tenant deletes no series while a list that is set aside has its points. Nor does it while a recovery is open for it, unless
//     it says that the restores are done. That is for what a backup has brought back, before the rules read it.
//   - A recovery ends only after every such list has been restored and sealed again, or discarded by the operator. The tenant
//     is taken out of the lists first.
//   - Both wait until the logs that they rest on have been compared with the bucket, since only that shows a start from old disks.
//
// So a restore may read every list in a bucket, and each by its own tombstones alone.
package losses

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/leadercall"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/shard"
)

const (
	// workTimeout bounds what a leader does for one request. The caller allows a little more, so as to hear why that failed.
	workTimeout = 10 * time.Second
	callTimeout = workTimeout + time.Second
)

// Config connects a Service to its node.
type Config struct {
	Catalog  *catalog.Catalog
	Network  *rpc.Network
	Replicas *partition.Set
	// Claim is nil if the node has no bucket.
	Claim *blockstore.Claim
	// LeadsCatalog reports whether this node does. CompareCatalog is backup.CatalogSaver.Compare.
	LeadsCatalog   func() bool
	CompareCatalog func(context.Context) error
	// RuleStatus is ruler.Scheduler.Status.
	RuleStatus func(context.Context, []*catalog.RuleGroup) []ruler.GroupStatus
	Clock      clock.Clock
}

// A Service asks the leaders about their recoveries, and answers for the logs that this node leads.
type Service struct {
	cfg      Config
	compared comparisons
}

// New returns a Service, which answers other nodes at once.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg}
	rpc.HandleJSON(cfg.Network, method, s.serve)
	return s
}

// A refusal is an error that lasts until an operator acts.
type refusal struct{ error }

func refusef(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// IsRefusal reports whether an error of this package lasts until an operator takes the step that it names.
func IsRefusal(err error) bool {
	return errors.As(err, new(refusal)) || errors.Is(err, blockstore.ErrShared)
}

// A survey has the replies of some partitions' leaders.
type survey struct {
	replies map[model.Partition]reply
	// pending says why one of the logs may have lost more than is known. It is nil if all have been compared with the bucket.
	pending error
}

// survey asks about some partitions, and about the catalog. It then brings this node's copy of that up to date, since
// a leader may have opened a recovery as it answered.
func (s *Service) survey(ctx context.Context, partitions []model.Partition, only string) survey {
	requests := []request{{Group: catalog.Group}}
	for _, p := range partitions {
		requests = append(requests, request{Group: multiraft.Group(p), Tenant: only})
	}
	replies, pending := s.askAll(ctx, requests)
	found := survey{map[model.Partition]reply{}, errors.Join(pending, s.cfg.Catalog.Sync(ctx))}
	for i, p := range partitions {
		found.replies[p] = replies[i+1]
	}
	return found
}

// askAll returns a reply for each request, which is empty if no leader gave one, and the first failure.
func (s *Service) askAll(ctx context.Context, requests []request) ([]reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	replies := make([]reply, len(requests))
	var all errgroup.Group
	for i, q := range requests {
		all.Go(func() (err error) {
			if replies[i], err = leadercall.Call[reply](ctx, s.cfg.Network, s.cfg.Catalog.Holders(q.Group), method, q); replies[i].Failure != "" {
				err = errors.New(replies[i].Failure)
			}
			switch {
			case err == nil:
				return nil
			case q.Group == catalog.Group:
				return fmt.Errorf("the catalog: %w", err)
			}
			return fmt.Errorf("partition %d: %w", q.Group, err)
		})
	}
	return replies, all.Wait()
}

func (s *Service) allPartitions() (all []model.Partition) {
	for p := range model.Partition(s.cfg.Catalog.Cluster().Partitions) {
		all = append(all, p)
	}
	return all
}

// latest returns the time of the latest recovery of some partitions, or 0.
func (v survey) latest(partitions ...model.Partition) (at int64) {
	for _, p := range partitions {
		at = max(at, v.replies[p].RecoveredAt)
	}
	return at
}

// Status is the answer of GET /admin/recovery.
type Status struct {
	// At is the time of the latest recovery of any partition, in Unix milliseconds.
	At int64 `json:"at"`
	// RecoveredAt has that of each partition that has had one.
	RecoveredAt map[model.Partition]int64 `json:"-"`
	// SetAside has the lists that are set aside, by partition.
	SetAside map[model.Partition][]shard.Aside `json:"set_aside"`
	// Pending, unless it is empty, says why there may be more.
	Pending string `json:"pending,omitempty"`
}

// Status says what a restore from the bucket has to load before the recoveries can end.
func (s *Service) Status(ctx context.Context) Status {
	status := Status{SetAside: map[model.Partition][]shard.Aside{}, RecoveredAt: map[model.Partition]int64{}}
	all := s.allPartitions()
	found := s.survey(ctx, all, "")
	for p, r := range found.replies {
		if r.RecoveredAt != 0 {
			status.RecoveredAt[p] = r.RecoveredAt
		}
		if len(r.Asides) > 0 {
			status.SetAside[p] = r.Asides
		}
	}
	if status.At = found.latest(all...); found.pending != nil {
		status.Pending = found.pending.Error()
	}
	return status
}

func date(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
