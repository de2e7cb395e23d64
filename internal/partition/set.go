// Package partition is the state machine of a partition's Raft group.
//
// A [Replica] applies each committed entry to one of its parts: the shard, which stores the points; the watermark,
// which says up to what time they are complete; the state of the rule groups that the partition owns; the stores of
// metadata, exemplars and saved dashboards; and the fences that resharding sets. A snapshot holds all of these as of the
// same entry.
//
// Invariants:
//   - Applying an entry depends only on the entries before it, never on the node, its clock or the catalog. Every
//     replica therefore reaches the same state and returns the same result.
//   - An entry that cannot be decoded is never proposed. A replica that finds one committed halts.
//
// docs/formats/partition.md describes the encoding.
package partition

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Host is what replicas need of the node's multiraft.Host.
type Host interface {
	Propose(g multiraft.Group, entry []byte, done func(result any, err error))
	ProposeInTerm(g multiraft.Group, term uint64, entry []byte, done func(result any, err error))
	Linger(spread time.Duration)
	Status(g multiraft.Group) (multiraft.Status, bool)
}

// Config configures a Set.
type Config struct {
	Store  *shard.Store
	Logger *slog.Logger // optional
	// ClusterVersion says which formats may be written. Without it, all may.
	ClusterVersion func() release.Version
}

// Set holds the replicas that are open on one node.
type Set struct {
	store          *shard.Store
	logger         *slog.Logger
	clusterVersion func() release.Version
	host           atomic.Pointer[Host]
	batchPool      sync.Pool

	mu       sync.RWMutex
	replicas map[model.Partition]*Replica
}

// NewSet returns an empty Set.
func NewSet(cfg Config) *Set {
	if cfg.ClusterVersion == nil {
		cfg.ClusterVersion = func() release.Version { return release.Supported().Newest }
	}
	return &Set{
		clusterVersion: cfg.ClusterVersion,
		store:          cfg.Store,
		logger:         cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		batchPool:      sync.Pool{New: func() any { return new(batch.Batch) }},
		replicas:       map[model.Partition]*Replica{},
	}
}

// Attach gives the Set its host. This is a separate step because the host needs Set.Open in order to start. Until
// Attach is called, proposals fail with multiraft.NotLeader.
func (s *Set) Attach(host Host) { s.host.Store(&host) }

// Linger is multiraft.Host.Linger.
func (s *Set) Linger(spread time.Duration) {
	if host := s.host.Load(); host != nil {
		(*host).Linger(spread)
	}
}

// Open restores a partition's replica from a snapshot, which is empty for a new one. It implements
// multiraft.Config.Open for the groups that are partitions.
func (s *Set) Open(g multiraft.Group, dir vfs.FS, from multiraft.Snapshot) (multiraft.StateMachine, error) {
	r := &Replica{set: s, id: model.Partition(g), deleting: make(chan struct{}, 1), opening: rand.Uint64()}
	if err := r.restore(dir, from.State); err != nil {
		return nil, fmt.Errorf("opening partition %d: %w", g, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replicas[r.id] = r
	return r, nil
}

// Get returns this node's replica of p, if it has one.
func (s *Set) Get(p model.Partition) (*Replica, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r, ok := s.replicas[p]
	return r, ok
}

// All returns this node's replicas, in order of partition.
func (s *Set) All() []*Replica {
	s.mu.RLock()
	all := slices.AppendSeq(make([]*Replica, 0, len(s.replicas)), maps.Values(s.replicas))
	s.mu.RUnlock()
	slices.SortFunc(all, func(a, b *Replica) int { return cmp.Compare(a.id, b.id) })
	return all
}

func (s *Set) remove(r *Replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replicas[r.id] == r {
		delete(s.replicas, r.id)
	}
}

// leastRoom is what a tenant may keep in a store even on a node that is full.
const leastRoom = 16 << 10

// Room returns how much a tenant may keep in one kind of store, of which this node's replicas may hold limit bytes together.
// bytes gives the size of the tenant's part of a replica's store, and of the whole.
//
// The leader puts the result in the entry, and so every replica applies the same bound.
func (s *Set) Room(limit int64, bytes func(*Replica) (own, all int64)) int64 {
	var others int64
	for _, r := range s.All() {
		own, all := bytes(r)
		others += all - own
	}
	return max(leastRoom, budget.Share(limit, others))
}

// ClusterVersion is the version whose formats this node may write.
func (s *Set) ClusterVersion() release.Version { return s.clusterVersion() }
