package scan

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/resultcache"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Replica is this node's copy of a partition. One that is opened afresh must
// compare unequal to the one before.
type Replica interface {
	// Mark is the tenant's watermark.
	Mark(t *tenant.Tenant) int64
	// Outlook says which of the tenant's points may still be on their way.
	Outlook(t *tenant.Tenant) watermark.Outlook
	// ChangesSince says which of the tenant's points have stayed as they were.
	ChangesSince(tenant string, since int64) shard.Changes
	// DeletedAt is the version of the catalog that last deleted a tenant of the name, or 0.
	DeletedAt(tenant string) uint64
	// MayHoldPredecessor reports whether it may still have the data of an earlier tenant of the name.
	MayHoldPredecessor(tenant string, generation uint64) bool
	// RecoveredAt is the time of the partition's latest recovery, or 0.
	RecoveredAt() int64
	// Stale reports whether points up to maxT may lie outside the assumed shard size.
	Stale(tenant string, assumedShardSize int, maxT int64) bool
}

// Config configures a Server.
type Config struct {
	Clock     clock.Clock
	Logger    *slog.Logger
	Store     *shard.Store
	Scheduler *scheduler.Scheduler
	Memory    *budget.Pool
	// Windows is needed for requests that name a Group.
	Windows *shard.Windows
	// Standing is needed for requests that name a Revision, and so are WorthStanding and Stood, which is told of each use.
	Standing      *resultcache.Cache[*Standing]
	WorthStanding func(points, values int64) bool
	Stood         func()
	// Spent, if set, is told of the points and the processor time of each piece of work on this node.
	Spent func(tenant string, background bool, points int64, busy time.Duration)
	// Guard, if set, runs the requests of other nodes' rules. Those of Self are part of work that it knows already.
	Guard *crashguard.Guard
	Self  rpc.NodeID
	// Tenant looks a tenant up, and gives nil if it can't soon.
	Tenant  func(ctx context.Context, id string) *tenant.Tenant
	Replica func(model.Partition) (Replica, bool)
	// Fetch runs a request's tasks on some partitions, wherever those are. It returns the results of those that can be read, and the others.
	Fetch       func(ctx context.Context, t *tenant.Tenant, q *Request, lease *budget.Lease, partitions []model.Partition) ([][]byte, []model.Partition, error)
	WaitApplied func(ctx context.Context, p model.Partition, readIndex quorum.ReadIndex) error
	// Positions reports on this node's replicas, for requests that ask how far those have applied their logs.
	Positions func(groups []uint32) []quorum.Position
}

// Server answers Requests.
type Server struct {
	cfg     Config
	reserve *Reserve
}

// NewServer returns a Server.
func NewServer(cfg Config) *Server {
	return &Server{cfg: cfg, reserve: NewReserve(cfg.Scheduler, cfg.Memory)}
}

var errReplaced = errors.New("a replica was removed while it was being read")

// Serve is the handler of Method. After an error, another node may do better.
func (s *Server) Serve(ctx context.Context, from rpc.NodeID, body []byte) (answer []byte, _ error) {
	scheduler.GrowStack()
	q, err := DecodeRequest(body)
	if err != nil {
		return nil, err
	}
	if !q.Background || from == s.cfg.Self {
		return s.serve(ctx, q)
	}
	err = s.cfg.Guard.Run(ctx, q.work(), func(ctx context.Context) (err error) {
		answer, err = s.serve(ctx, q)
		return err
	})
	return answer, q.Blame(err)
}

// Blame makes an ErrPanic of the refusal of a request that has surely crashed this node. Without an asker, it may have been another rule's.
func (q *Request) Blame(err error) error {
	if crash, ok := errors.AsType[*crashguard.Error](err); ok && !crash.Doubtful && q.Asker != 0 {
		return fmt.Errorf("%w: %w", ErrPanic, err)
	}
	return err
}

// work names a request by who asks and what it selects, which are the same in each window of a rule.
func (q *Request) work() crashguard.Work {
	selected := q.Asker
	for _, t := range q.Tasks {
		for _, m := range t.Matchers {
			selected = xxh3.HashStringSeed(m.Value, xxh3.HashStringSeed(m.Name, selected+uint64(m.Type)))
		}
	}
	return crashguard.Work{Kind: "rule's scan", Tenant: q.Tenant, Name: "selection " + strconv.FormatUint(selected, 16)}
}

func (s *Server) serve(ctx context.Context, q *Request) (_ []byte, err error) {
	defer s.cfg.survive(q, &err)
	reply := &Reply{}
	began := s.cfg.Clock.Mono()
	partitions, replicas := s.await(ctx, q, reply)
	behind := s.cfg.Clock.Mono() - began
	for {
		answer, err := s.read(ctx, q, partitions, replicas, reply, behind)
		damage, ok := errors.AsType[*shard.Unreadable](err)
		if !ok || !slices.Contains(partitions, damage.Partition) {
			return answer, err
		}
		i := slices.Index(partitions, damage.Partition)
		partitions, replicas = slices.Concat(partitions[:i], partitions[i+1:]), slices.Delete(replicas, i, i+1)
		reply = &Reply{Refused: append(reply.Refused, damage.Partition), Damaged: append(reply.Damaged, damage.Partition), Lost: reply.Lost, Applied: reply.Applied}
		if damage.IsLost() {
			reply.Lost = append(reply.Lost, damage.Partition)
		}
	}
}

// read completes a reply from the partitions that have not been refused.
func (s *Server) read(ctx context.Context, q *Request, partitions []model.Partition, replicas []Replica, reply *Reply, behind time.Duration) ([]byte, error) {
	if len(partitions) == 0 {
		return reply.encode(nil)
	}
	outlook := s.describe(ctx, q, replicas, reply)
	lease := s.cfg.Memory.Lease(q.Tenant)
	defer func() { lease.Release() }()
	var results []pieces
	execute := func(ctx context.Context) (err error) {
		results, err = s.execute(ctx, q, partitions, lease, reply)
		return err
	}
	executeInReserve := func(lane Lane) error {
		lease.Release()
		reserved, err := s.reserve.Enter(ctx, q.Tenant, q.WasQuick, lane)
		if err != nil {
			return err
		}
		lease = reserved
		return lane.Run(ctx, execute)
	}
	var err error
	if outlook == nil {
		err = execute(ctx)
	} else if results, err = s.executeChecked(ctx, *q, outlook, partitions, lease, reply); err == errUnchecked {
		lease.Release()
		lease = s.cfg.Memory.Lease(q.Tenant)
		err = execute(ctx)
	}
	if q.Background && lease.Contended() {
		err = executeInReserve(FastLane)
	}
	if errors.Is(err, ErrTooSlow) {
		err = executeInReserve(SlowLane)
	}
	reply.Work.Behind = behind
	reply.Err = err
	if err != nil && !errors.Is(err, budget.ErrExceeded) && !errors.Is(err, kernel.ErrNeedsEngine) {
		return nil, err
	}

	minT, maxT := int64(math.MaxInt64), int64(math.MinInt64)
	for _, t := range q.Tasks {
		minT, maxT = min(minT, t.MinT), max(maxT, t.MaxT)
	}
	for i, r := range replicas {
		if now, ok := s.cfg.Replica(partitions[i]); !ok || now != r {
			return nil, errReplaced
		}
		// This comes after the reading, because the replica may have applied the deletion meanwhile.
		if q.Generation != nil && r.DeletedAt(q.Tenant) > *q.Generation {
			return (&Reply{Err: tenant.ErrDeleted}).encode(nil)
		}
		reply.Resharded = reply.Resharded || r.Stale(q.Tenant, q.ShardSize, maxT)
		if at := r.RecoveredAt(); at != 0 && minT <= at+FurthestAhead.Milliseconds() {
			reply.Recoveries = append(reply.Recoveries, Recovery{partitions[i], at})
		}
	}
	return reply.encode(results)
}

// describe adds to a reply what must be known of the replicas before they are read. It returns the outlook by
// which to check the selected series, if any.
func (s *Server) describe(ctx context.Context, q *Request, replicas []Replica, reply *Reply) (outlook *watermark.Outlook) {
	if t := s.cfg.Tenant(ctx, q.Tenant); t != nil {
		q.tenant, q.layout = t, t.Layout
		reply.Watermark = math.MaxInt64
		for _, r := range replicas {
			reply.Watermark = min(reply.Watermark, r.Mark(t))
		}
		q.watermark = reply.Watermark
		outlook = s.outlookToCheck(q, t, replicas, reply)
	}
	if q.ChangesSince != 0 {
		reply.Changes = shard.NoChanges()
		for _, r := range replicas {
			reply.Changes = reply.Changes.Union(r.ChangesSince(q.Tenant, q.ChangesSince))
		}
	}
	return outlook
}

func (s *Server) execute(ctx context.Context, q *Request, partitions []model.Partition, lease *budget.Lease, reply *Reply) (results []pieces, err error) {
	ctx, x := s.begin(ctx, q, partitions, lease)
	defer func() { reply.Work, reply.buffers = x.end(), x.finished }()
	if err := lease.Grow(int64(q.bytes)); err != nil {
		return nil, err
	}
	run := x.run
	if q.Outlook != nil {
		run = x.runWithLagging
	}
	err = x.turn(ctx, func(ctx context.Context) (err error) {
		results, err = run(ctx)
		return err
	})
	return results, err
}

// hasCaughtUp waits for a source's read index. Without one, any replica will do that has nothing of an earlier tenant of the name.
func (s *Server) hasCaughtUp(ctx context.Context, q *Request, source Source, r Replica) bool {
	if source.ReadIndex == (quorum.ReadIndex{}) {
		return q.Generation == nil || !r.MayHoldPredecessor(q.Tenant, *q.Generation)
	}
	return s.cfg.WaitApplied(ctx, source.Partition, source.ReadIndex) == nil
}

// ownReadIndex is all that a replica knows to be committed. It is false if the replica has yet to catch up after a start.
func (s *Server) ownReadIndex(p model.Partition) (quorum.ReadIndex, bool) {
	positions := s.cfg.Positions([]uint32{uint32(p)})
	if len(positions) == 0 {
		return quorum.ReadIndex{}, false
	}
	return quorum.ReadIndex{Index: positions[0].Commit}, true
}

// await returns the partitions whose replicas have caught up in time, and refuses the others.
func (s *Server) await(ctx context.Context, q *Request, reply *Reply) ([]model.Partition, []Replica) {
	ctx, cancel := context.WithTimeout(ctx, q.CatchUpTimeout)
	defer cancel()
	partitions := slices.Grow([]model.Partition(nil), len(q.Sources))
	replicas := slices.Grow([]Replica(nil), len(q.Sources))
	for _, source := range q.Sources {
		r, ok := s.cfg.Replica(source.Partition)
		if ok && q.TellsApplied {
			source.ReadIndex, ok = s.ownReadIndex(source.Partition)
		}
		if ok && s.hasCaughtUp(ctx, q, source, r) {
			if q.TellsApplied {
				reply.Applied = append(reply.Applied, source)
			}
			partitions = append(partitions, source.Partition)
			replicas = append(replicas, r)
		} else {
			reply.Refused = append(reply.Refused, source.Partition)
		}
	}
	return partitions, replicas
}
