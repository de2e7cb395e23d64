package metadata

import (
	"context"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/metadata/metadatapb"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	methodStore  rpc.Method = "metadata.store"
	methodLookup rpc.Method = "metadata.lookup"

	// These bound the descriptions that wait to be stored. Any more are dropped, until their senders repeat them.
	maxWaitingBytes       = 8 << 20
	maxTenantWaitingBytes = 1 << 20
	// The service forgets which descriptions it has seen when there are this many, and at this interval.
	maxRemembered = 1 << 20
	forgetEvery   = time.Hour
	// maxLists is the same for whole lists of them.
	maxLists = 1 << 18

	flushInterval        = 500 * time.Millisecond
	callTimeout          = 2 * time.Second
	maxAttempts          = 3
	maxConcurrentTenants = 32
)

// Replica is a partition on this node.
type Replica interface {
	Metadata() *Store
	// ProposeMetadata proposes an entry, and waits until it is applied.
	ProposeMetadata(ctx context.Context, entry []byte) error
}

// Config connects a Service to its node.
type Config struct {
	Client remote.Client
	Local  remote.Local[Replica]
	// Room is how much of this node's memory a tenant's descriptions may take.
	Room func(tenant string) int64
}

// A Service stores and looks up descriptions on behalf of one node, by calling the replicas that hold them.
type Service struct {
	cfg  Config
	seed maphash.Seed
	wake wakeup.Signal

	mu           sync.RWMutex
	seen         map[uint64]struct{}         // fingerprints of the descriptions that are stored or waiting to be
	waiting      map[uint64]*pendingMetadata // by hashTenant
	waitingBytes int
	// lists has the fingerprints of whole requests' descriptions, all of which have been seen. An agent sends the same each time,
	// so that takes one lookup, and a fleet fits here that would overflow seen. forgotten counts how often they were found stale.
	lists     map[uint64]struct{}
	forgotten uint64
}

type pendingMetadata struct {
	tenant       *tenant.Tenant
	descriptions []model.Metadata
	bytes        int
}

// NewService returns a Service, which answers other nodes at once. It stores descriptions only while Run is
// running.
func NewService(cfg Config) *Service {
	s := &Service{
		cfg:     cfg,
		seed:    maphash.MakeSeed(),
		wake:    wakeup.New(),
		seen:    map[uint64]struct{}{},
		waiting: map[uint64]*pendingMetadata{},
		lists:   map[uint64]struct{}{},
	}
	remote.Handle(cfg.Client, methodStore, s.serveStore)
	remote.Handle(cfg.Client, methodLookup, s.serveLookup)
	return s
}

// hashTenant tells a tenant from a deleted one of the same name, whose descriptions are gone.
func (s *Service) hashTenant(t *tenant.Tenant) uint64 {
	return maphash.String(s.seed, t.ID) + t.Generation<<8 // The low bits are for the metric's type.
}

func (s *Service) fingerprint(tenant uint64, d model.Metadata) uint64 {
	sum := tenant + uint64(d.Type)
	for _, text := range [...][]byte{d.Metric, d.Help, d.Unit} {
		sum = sum*0x9e3779b97f4a7c15 + maphash.Bytes(s.seed, text)
	}
	return sum
}

// Note queues a copy of each description that this node has not seen before, and returns how many it queued. It is
// on the write path, so it never waits for the network, and allocates nothing if all are known.
func (s *Service) Note(t *tenant.Tenant, all []model.Metadata) (added int) {
	owner, list := s.hashTenant(t), uint64(0)
	for _, d := range all {
		list = bits.RotateLeft64(list, 23)*0x9e3779b97f4a7c15 + s.fingerprint(owner, d)
	}
	s.mu.RLock()
	if _, known := s.lists[list]; known {
		s.mu.RUnlock()
		return 0
	}
	first, forgotten := slices.IndexFunc(all, func(d model.Metadata) bool {
		_, known := s.seen[s.fingerprint(owner, d)]
		return !known
	}), s.forgotten
	s.mu.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	whole := true
	if first >= 0 {
		added, whole = s.queue(t, all[first:])
	}
	if whole && forgotten == s.forgotten {
		if len(s.lists) >= maxLists {
			clear(s.lists)
		}
		s.lists[list] = struct{}{}
	}
	return added
}

// forgetLists is called with mu held, when some description that has been seen must be stored again.
func (s *Service) forgetLists() {
	s.lists = map[uint64]struct{}{}
	s.forgotten++
}

// queue is called with mu held. It reports whether there was room for all that are new.
func (s *Service) queue(t *tenant.Tenant, all []model.Metadata) (added int, whole bool) {
	defer s.wake.Send()
	owner := s.hashTenant(t)
	for _, d := range all {
		key := s.fingerprint(owner, d)
		p := s.waiting[owner]
		if _, known := s.seen[key]; known {
			continue
		}
		if s.waitingBytes >= maxWaitingBytes || (p != nil && p.bytes >= maxTenantWaitingBytes) {
			return added, false
		}
		if p == nil {
			p = &pendingMetadata{tenant: t}
			s.waiting[owner] = p
		}
		if len(s.seen) >= maxRemembered {
			clear(s.seen)
		}
		s.seen[key] = struct{}{}
		added++
		p.descriptions = append(p.descriptions, clone(d))
		p.bytes += size(d)
		s.waitingBytes += size(d)
	}
	return added, true
}

// Run stores the queued descriptions until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	forget := time.NewTicker(forgetEvery)
	defer forget.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-forget.C:
			s.mu.Lock()
			s.seen = map[uint64]struct{}{}
			s.forgetLists()
			s.mu.Unlock()
		case <-s.wake:
			s.flush(ctx)
			clock.Sleep(ctx, flushInterval)
		}
	}
}

func (s *Service) flush(ctx context.Context) {
	s.mu.Lock()
	pending := s.waiting
	s.waiting = map[uint64]*pendingMetadata{}
	s.waitingBytes = 0
	s.mu.Unlock()
	var all errgroup.Group
	all.SetLimit(maxConcurrentTenants)
	for _, p := range pending {
		all.Go(func() error {
			s.store(ctx, p.tenant, p.descriptions)
			return nil
		})
	}
	_ = all.Wait() // None fails.
}

// store sends descriptions to the replicas of the tenant's first partition. If none accepts them, it forgets that
// it has seen them, so that they are queued again when their sender repeats them.
func (s *Service) store(ctx context.Context, t *tenant.Tenant, all []model.Metadata) {
	request := &metadatapb.StoreRequest{Partition: uint32(t.Layout.First()), Entry: encode(t.ID, all)}
	for range maxAttempts {
		if now, ok := s.cfg.Client.Catalog.Tenant(t.ID); !ok || now.Generation != t.Generation {
			break
		}
		if _, err := s.ask(ctx, t, methodStore, request); err == nil {
			return
		}
		clock.Sleep(ctx, flushInterval)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetLists()
	for _, d := range all {
		delete(s.seen, s.fingerprint(s.hashTenant(t), d))
	}
}

func (s *Service) ask(ctx context.Context, t *tenant.Tenant, m rpc.Method, request proto.Message) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.cfg.Client.Ask(ctx, t, rpc.Read, m, request)
}

// serveStore proposes only the descriptions that the store lacks. A node that has restarted sends all of them
// again, and that should not grow the log.
func (s *Service) serveStore(ctx context.Context, request *metadatapb.StoreRequest) ([]byte, error) {
	r, err := s.cfg.Local.Replica(model.Partition(request.Partition))
	if err != nil {
		return nil, err
	}
	e, err := decode(request.Entry)
	all := slices.DeleteFunc(e.descriptions, func(d model.Metadata) bool { return r.Metadata().has(e.tenant, d) })
	if err != nil || len(all) == 0 {
		return nil, err
	}
	return nil, r.ProposeMetadata(ctx, encodeWithin(s.cfg.Room(e.tenant), e.tenant, all))
}

// An Answer holds descriptions, in no order.
type Answer struct {
	Descriptions []model.Metadata
	// Complete is false if the store could not be read. Missing then names its partition, if that is known.
	Complete bool
	Missing  []model.Partition
}

// Lookup returns a tenant's description of one metric or, if metric is empty, of all.
func (s *Service) Lookup(ctx context.Context, tenant, metric string) Answer {
	finding, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	t, err := s.cfg.Client.Find(finding, tenant)
	if t == nil {
		return Answer{Complete: err == nil}
	}
	request := &metadatapb.LookupRequest{Partition: uint32(t.Layout.First()), Tenant: []byte(tenant), Metric: []byte(metric)}
	answer, err := s.ask(ctx, t, methodLookup, request)
	if e, malformed := decode(answer); err == nil && malformed == nil {
		return Answer{Descriptions: e.descriptions, Complete: true}
	}
	return Answer{Missing: []model.Partition{t.Layout.First()}}
}

func (s *Service) serveLookup(ctx context.Context, request *metadatapb.LookupRequest) ([]byte, error) {
	r, err := s.cfg.Local.Current(ctx, model.Partition(request.Partition))
	if err != nil {
		return nil, err
	}
	tenant := string(request.Tenant)
	return encode(tenant, r.Metadata().lookup(tenant, string(request.Metric))), nil
}
