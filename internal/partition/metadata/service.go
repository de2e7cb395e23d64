package metadata

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodStore  rpc.Method = "glossary.file"
	methodLookup rpc.Method = "glossary.lookup"

	// These bound the descriptions that wait to be filed. Others are passed over until they are sent again.
	maxWaitingBytes       = 8 << 20
	maxTenantWaitingBytes = 1 << 20
	// A clerk forgets what it has filed when it remembers this many, and every so often.
	maxRemembered = 1 << 20
	forgetEvery   = time.Hour

	flushInterval        = 500 * time.Millisecond
	hedgeAfter           = 100 * time.Millisecond
	callTimeout          = 2 * time.Second
	maxAttempts          = 3
	maxConcurrentTenants = 32
)

var errNoReplica = errors.New("this node has no replica of the partition")

// Catalog says where a tenant's first partition is.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	Replicas(p model.Partition) []rpc.NodeID
	Sync(ctx context.Context) error
}

// Network is the part of rpc.Network that a clerk uses.
type Network interface {
	Handle(m rpc.Method, h rpc.Handler)
	Call(ctx context.Context, to rpc.NodeID, connClass rpc.Class, m rpc.Method, body []byte) ([]byte, error)
}

// Replica is a partition on this node.
type Replica interface {
	Metadata() *Store
	// ProposeMetadata proposes a page, and waits until it is applied.
	ProposeMetadata(ctx context.Context, entry []byte) error
}

// Config connects a Service to its node.
type Config struct {
	Catalog Catalog
	Network Network
	Replica func(model.Partition) (Replica, bool)
	// CatchUp returns once this node's replica has all that was committed before the call.
	CatchUp func(context.Context, model.Partition) error
}

// A Service files and looks up descriptions, wherever their book is.
type Service struct {
	cfg  Config
	seed maphash.Seed
	wake chan struct{}

	mu           sync.RWMutex
	seen         map[uint64]struct{} // fingerprints of what is filed or on its way
	waiting      map[string]*pendingMetadata
	waitingBytes int
}

type pendingMetadata struct {
	descriptions []model.Metadata
	bytes        int
}

// NewService returns a Service, which answers its peers from now on, and files while Run runs.
func NewService(cfg Config) *Service {
	c := &Service{cfg: cfg, seed: maphash.MakeSeed(), wake: make(chan struct{}, 1), seen: map[uint64]struct{}{}, waiting: map[string]*pendingMetadata{}}
	cfg.Network.Handle(methodStore, c.serveStore)
	cfg.Network.Handle(methodLookup, c.serveLookup)
	return c
}

func (c *Service) fingerprint(tenant uint64, d model.Metadata) uint64 {
	sum := tenant + uint64(d.Type)
	for _, text := range [...][]byte{d.Metric, d.Help, d.Unit} {
		sum = sum*0x9e3779b97f4a7c15 + maphash.Bytes(c.seed, text)
	}
	return sum
}

// Note copies the descriptions that are news, to be filed soon, and counts them. It never waits, and allocates nothing if none is.
func (c *Service) Note(tenant string, all []model.Metadata) (added int) {
	owner := maphash.String(c.seed, tenant)
	c.mu.RLock()
	first := slices.IndexFunc(all, func(d model.Metadata) bool {
		_, known := c.seen[c.fingerprint(owner, d)]
		return !known
	})
	c.mu.RUnlock()
	if first < 0 {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range all[first:] {
		key := c.fingerprint(owner, d)
		p := c.waiting[tenant]
		if _, known := c.seen[key]; known {
			continue
		}
		if c.waitingBytes >= maxWaitingBytes || (p != nil && p.bytes >= maxTenantWaitingBytes) {
			break
		}
		if p == nil {
			p = &pendingMetadata{}
			c.waiting[tenant] = p
		}
		if len(c.seen) >= maxRemembered {
			clear(c.seen)
		}
		c.seen[key] = struct{}{}
		added++
		p.descriptions, p.bytes, c.waitingBytes = append(p.descriptions, clone(d)), p.bytes+size(d), c.waitingBytes+size(d)
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
	return added
}

// Run files what is noted until ctx ends.
func (c *Service) Run(ctx context.Context) error {
	forget := time.NewTicker(forgetEvery)
	defer forget.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-forget.C:
			c.mu.Lock()
			c.seen = map[uint64]struct{}{}
			c.mu.Unlock()
		case <-c.wake:
			c.flush(ctx)
			clock.Sleep(ctx, flushInterval)
		}
	}
}

func (c *Service) flush(ctx context.Context) {
	c.mu.Lock()
	pending := c.waiting
	c.waiting = map[string]*pendingMetadata{}
	c.waitingBytes = 0
	c.mu.Unlock()
	var all errgroup.Group
	all.SetLimit(maxConcurrentTenants)
	for tenant, p := range pending {
		all.Go(func() error {
			c.store(ctx, tenant, p.descriptions)
			return nil
		})
	}
	_ = all.Wait() // None fails.
}

// store tries each replica, of which the leader accepts. If none does, the descriptions are news again.
func (c *Service) store(ctx context.Context, tenant string, all []model.Metadata) {
	entry := encode(tenant, all)
	for range maxAttempts {
		if t, ok := c.cfg.Catalog.Tenant(tenant); ok {
			if _, stored := c.ask(ctx, ownerPartition(t), methodStore, entry); stored {
				return
			}
		}
		clock.Sleep(ctx, flushInterval)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range all {
		delete(c.seen, c.fingerprint(maphash.String(c.seed, tenant), d))
	}
}

// ownerPartition stays the same when a tenant is widened.
func ownerPartition(t *tenant.Tenant) model.Partition { return t.Layout.Partitions()[0] }

func (c *Service) ask(ctx context.Context, p model.Partition, m rpc.Method, body []byte) (answer []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body = append(codec.AppendCount(nil, int(p)), body...)
	return scatter.First(ctx, c.cfg.Catalog.Replicas(p), hedgeAfter, func(ctx context.Context, node rpc.NodeID) ([]byte, error) {
		return c.cfg.Network.Call(ctx, node, rpc.Read, m, body)
	})
}

// serveStore proposes only what the book lacks, so that nodes that start or forget cost the log nothing.
func (c *Service) serveStore(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	in := codec.NewReader(body)
	r, ok := c.cfg.Replica(model.Partition(in.Uvarint()))
	if !ok {
		return nil, errNoReplica
	}
	tenant, all, err := decode(in.Rest())
	all = slices.DeleteFunc(all, func(d model.Metadata) bool { return r.Metadata().has(tenant, d) })
	if err != nil || len(all) == 0 {
		return nil, err
	}
	return nil, r.ProposeMetadata(ctx, encode(tenant, all))
}

// An Answer holds descriptions, in no order.
type Answer struct {
	Descriptions []model.Metadata
	// Complete is false if the book could not be read. Missing then names its partition, if that is known.
	Complete bool
	Missing  []model.Partition
}

// Lookup returns a tenant's description of one metric or, if metric is empty, of all.
func (c *Service) Lookup(ctx context.Context, tenant, metric string) Answer {
	t, ok := c.cfg.Catalog.Tenant(tenant)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		err := c.cfg.Catalog.Sync(ctx)
		t, ok = c.cfg.Catalog.Tenant(tenant)
		if !ok {
			return Answer{Complete: err == nil}
		}
	}
	entry, ok := c.ask(ctx, ownerPartition(t), methodLookup, codec.AppendString(codec.AppendString(nil, tenant), metric))
	if _, all, malformed := decode(entry); ok && malformed == nil {
		return Answer{Descriptions: all, Complete: true}
	}
	return Answer{Missing: []model.Partition{ownerPartition(t)}}
}

func (c *Service) serveLookup(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	in := codec.NewReader(body)
	p := model.Partition(in.Uvarint())
	tenant := in.Text()
	metric := in.Text()
	if err := in.Finish(); err != nil {
		return nil, err
	}
	if err := c.cfg.CatchUp(ctx, p); err != nil {
		return nil, err
	}
	r, ok := c.cfg.Replica(p)
	if !ok {
		return nil, errNoReplica
	}
	return encode(tenant, r.Metadata().lookup(tenant, metric)), nil
}
