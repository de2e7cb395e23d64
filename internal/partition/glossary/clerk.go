package glossary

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
	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/peer/canvass"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodFile   peer.Method = "glossary.file"
	methodLookup peer.Method = "glossary.lookup"

	// These bound the descriptions that wait to be filed. Others are passed over until they are sent again.
	maxWaitingBytes       = 8 << 20
	maxTenantWaitingBytes = 1 << 20
	// A clerk forgets what it has filed when it remembers this many, and every so often.
	maxRemembered = 1 << 20
	forgetEvery   = time.Hour

	rest        = 500 * time.Millisecond
	hedgeAfter  = 100 * time.Millisecond
	callWithin  = 2 * time.Second
	filingTries = 3
	sideBySide  = 32
)

var errNoReplica = errors.New("this node has no replica of the partition")

// Catalog says where a tenant's first partition is.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	Replicas(p series.Partition) []peer.ID
	Sync(ctx context.Context) error
}

// Network is the part of peer.Network that a clerk uses.
type Network interface {
	Handle(m peer.Method, h peer.Handler)
	Call(ctx context.Context, to peer.ID, lane peer.Lane, m peer.Method, body []byte) ([]byte, error)
}

// Replica is a partition on this node.
type Replica interface {
	Glossary() *Book
	// AddToGlossary proposes a page, and waits until it is applied.
	AddToGlossary(ctx context.Context, page []byte) error
}

// Config connects a Clerk to its node.
type Config struct {
	Catalog Catalog
	Network Network
	Replica func(series.Partition) (Replica, bool)
	// CatchUp returns once this node's replica has all that was committed before the call.
	CatchUp func(context.Context, series.Partition) error
}

// A Clerk files and looks up descriptions, wherever their book is.
type Clerk struct {
	cfg  Config
	seed maphash.Seed
	wake chan struct{}

	mu           sync.RWMutex
	noted        map[uint64]struct{} // fingerprints of what is filed or on its way
	waiting      map[string]*pile
	waitingBytes int
}

type pile struct {
	descriptions []series.Description
	bytes        int
}

// NewClerk returns a Clerk, which answers its peers from now on, and files while Run runs.
func NewClerk(cfg Config) *Clerk {
	c := &Clerk{cfg: cfg, seed: maphash.MakeSeed(), wake: make(chan struct{}, 1), noted: map[uint64]struct{}{}, waiting: map[string]*pile{}}
	cfg.Network.Handle(methodFile, c.serveFile)
	cfg.Network.Handle(methodLookup, c.serveLookup)
	return c
}

func (c *Clerk) fingerprint(tenant uint64, d series.Description) uint64 {
	sum := tenant + uint64(d.Type)
	for _, text := range [...][]byte{d.Metric, d.Help, d.Unit} {
		sum = sum*0x9e3779b97f4a7c15 + maphash.Bytes(c.seed, text)
	}
	return sum
}

// Note copies the descriptions that are news, to be filed soon, and counts them. It never waits, and allocates nothing if none is.
func (c *Clerk) Note(tenant string, all []series.Description) (added int) {
	owner := maphash.String(c.seed, tenant)
	c.mu.RLock()
	first := slices.IndexFunc(all, func(d series.Description) bool {
		_, known := c.noted[c.fingerprint(owner, d)]
		return !known
	})
	c.mu.RUnlock()
	if first < 0 {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range all[first:] {
		key, p := c.fingerprint(owner, d), c.waiting[tenant]
		if _, known := c.noted[key]; known {
			continue
		}
		if c.waitingBytes >= maxWaitingBytes || p != nil && p.bytes >= maxTenantWaitingBytes {
			break
		}
		if p == nil {
			p = &pile{}
			c.waiting[tenant] = p
		}
		if len(c.noted) >= maxRemembered {
			clear(c.noted)
		}
		c.noted[key] = struct{}{}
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
func (c *Clerk) Run(ctx context.Context) error {
	forget := time.NewTicker(forgetEvery)
	defer forget.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-forget.C:
			c.mu.Lock()
			c.noted = map[uint64]struct{}{}
			c.mu.Unlock()
		case <-c.wake:
			c.fileAll(ctx)
			clock.Sleep(ctx, rest)
		}
	}
}

func (c *Clerk) fileAll(ctx context.Context) {
	c.mu.Lock()
	piles := c.waiting
	c.waiting, c.waitingBytes = map[string]*pile{}, 0
	c.mu.Unlock()
	var all errgroup.Group
	all.SetLimit(sideBySide)
	for tenant, p := range piles {
		all.Go(func() error {
			c.file(ctx, tenant, p.descriptions)
			return nil
		})
	}
	_ = all.Wait() // None fails.
}

// file tries each replica, of which the leader accepts. If none does, the descriptions are news again.
func (c *Clerk) file(ctx context.Context, tenant string, all []series.Description) {
	page := encode(tenant, all)
	for range filingTries {
		if t, ok := c.cfg.Catalog.Tenant(tenant); ok {
			if _, filed := c.ask(ctx, home(t), methodFile, page); filed {
				return
			}
		}
		clock.Sleep(ctx, rest)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range all {
		delete(c.noted, c.fingerprint(maphash.String(c.seed, tenant), d))
	}
}

// home stays the same when a tenant is widened.
func home(t *tenant.Tenant) series.Partition { return t.Layout.Partitions()[0] }

func (c *Clerk) ask(ctx context.Context, p series.Partition, m peer.Method, body []byte) (answer []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	body = append(codec.AppendCount(nil, int(p)), body...)
	return canvass.First(ctx, c.cfg.Catalog.Replicas(p), hedgeAfter, func(ctx context.Context, node peer.ID) ([]byte, error) {
		return c.cfg.Network.Call(ctx, node, peer.Read, m, body)
	})
}

// serveFile proposes only what the book lacks, so that nodes that start or forget cost the log nothing.
func (c *Clerk) serveFile(ctx context.Context, _ peer.ID, body []byte) ([]byte, error) {
	in := codec.NewReader(body)
	r, ok := c.cfg.Replica(series.Partition(in.Uvarint()))
	if !ok {
		return nil, errNoReplica
	}
	tenant, all, err := decode(in.Rest())
	all = slices.DeleteFunc(all, func(d series.Description) bool { return r.Glossary().has(tenant, d) })
	if err != nil || len(all) == 0 {
		return nil, err
	}
	return nil, r.AddToGlossary(ctx, encode(tenant, all))
}

// An Answer holds descriptions, in no order.
type Answer struct {
	Descriptions []series.Description
	// Complete is false if the book could not be read. Missing then names its partition, if that is known.
	Complete bool
	Missing  []series.Partition
}

// Lookup returns a tenant's description of one metric or, if metric is empty, of all.
func (c *Clerk) Lookup(ctx context.Context, tenant, metric string) Answer {
	t, ok := c.cfg.Catalog.Tenant(tenant)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, callWithin)
		defer cancel()
		err := c.cfg.Catalog.Sync(ctx)
		if t, ok = c.cfg.Catalog.Tenant(tenant); !ok {
			return Answer{Complete: err == nil}
		}
	}
	page, ok := c.ask(ctx, home(t), methodLookup, codec.AppendString(codec.AppendString(nil, tenant), metric))
	if _, all, malformed := decode(page); ok && malformed == nil {
		return Answer{Descriptions: all, Complete: true}
	}
	return Answer{Missing: []series.Partition{home(t)}}
}

func (c *Clerk) serveLookup(ctx context.Context, _ peer.ID, body []byte) ([]byte, error) {
	in := codec.NewReader(body)
	p, tenant, metric := series.Partition(in.Uvarint()), in.Text(), in.Text()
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
	return encode(tenant, r.Glossary().lookup(tenant, metric)), nil
}
