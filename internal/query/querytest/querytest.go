// Package querytest runs the read path of a cluster inside one process.
//
// The networks, shards and engines are the real ones. The replicated log is a
// fake that a test can make lag, stall or lose its majority exactly when it
// likes. There are no sockets, so it also works under testing/synctest.
package querytest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/internal/watermark"
)

const seed = 1

// The engines start the test program itself as their sandbox.
func init() { query.ServeSandbox() }

// Config is the size of a cluster.
type Config struct {
	Nodes, Partitions int
	// Memory is each engine's; 0 is its default.
	Memory int64
	// DeferAbove, if set, replaces the number of series from which a node defers a join, so that a few series are enough.
	DeferAbove int
	// Clock, if set, is each engine's.
	Clock clock.Clock
	// Version is the cluster's; 0 is the newest.
	Version release.Version
	// ReadTime is how long each call to read takes, and ProbeTime each probe of another node.
	ReadTime, ProbeTime time.Duration
}

// Cluster is some nodes that hold three replicas of each partition, or as many as there are nodes.
type Cluster struct {
	Nodes []*Node
	// Reaches are those of every tenant's recorded metrics. Set them while no query runs.
	Reaches map[string]time.Duration
	t       testing.TB
	cfg     Config

	mu                         sync.Mutex
	changed                    chan struct{}
	tenants                    map[string]*tenant.Tenant
	fences                     map[string]tenant.Span
	logs                       map[model.Partition][]entry
	outlooks                   map[model.Partition]watermark.Outlook
	recoveries                 map[model.Partition]int64
	catalogDown, catalogElects bool
}

// An entry is what each replica does to its shard.
type entry func(*shard.Shard)

// New starts a cluster that ends with the test.
func New(t testing.TB, cfg Config) *Cluster {
	c := &Cluster{
		t: t, cfg: cfg, changed: make(chan struct{}),
		tenants: map[string]*tenant.Tenant{}, fences: map[string]tenant.Span{},
		logs: map[model.Partition][]entry{}, outlooks: map[model.Partition]watermark.Outlook{}, recoveries: map[model.Partition]int64{},
	}
	for _, network := range rpctest.New(t, cfg.Nodes) {
		c.Nodes = append(c.Nodes, &Node{cluster: c, network: network, store: shard.New(shard.Config{}), replicas: map[model.Partition]*replica{}})
	}
	for p := range model.Partition(cfg.Partitions) {
		for _, n := range c.Holders(p) {
			dir := vfstest.NewMemory()
			sh, err := n.store.Open(p, dir, nil)
			require.NoError(t, err)
			t.Cleanup(sh.Close)
			n.replicas[p] = &replica{cluster: c, partition: p, shard: sh, dir: dir}
		}
	}
	nodeClock := cmp.Or(cfg.Clock, clock.System())
	for _, n := range c.Nodes {
		memory := budget.New(nodeClock, 4*cmp.Or(cfg.Memory, 2<<30), n.free)
		n.Engine = query.New(query.Config{
			Clock: nodeClock, Scheduler: scheduler.New(nodeClock, scheduler.Idle(3), memory.Writes.Size), Memory: memory,
			ClusterVersion: func() release.Version { return cmp.Or(cfg.Version, release.Supported().Newest) },
			Network:        link{n}, Catalog: cache{n}, Log: log{n}, Store: n.store,
			Recorded: func(string) map[string]time.Duration { return c.Reaches },
			Replica: func(p model.Partition) (query.Replica, bool) {
				r, ok := n.replicas[p]
				return r, ok
			},
		})
		go n.Run(t.Context())
	}
	return c
}

// Holders returns the nodes that hold a partition.
func (c *Cluster) Holders(p model.Partition) []*Node {
	holders := make([]*Node, min(3, len(c.Nodes)))
	for i := range holders {
		holders[i] = c.Nodes[(int(p)+i)%len(c.Nodes)]
	}
	return holders
}

// change runs f under the lock, and wakes whoever waits for a change.
func (c *Cluster) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	close(c.changed)
	c.changed = make(chan struct{})
}

// await returns once ready, which runs under the lock, holds.
func (c *Cluster) await(ctx context.Context, ready func() bool) error {
	for {
		c.mu.Lock()
		ok := ready()
		changed := c.changed
		c.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// AddTenant creates a tenant with the default settings, as changed by adjust. The
// nodes learn of it only when they next sync.
func (c *Cluster) AddTenant(id string, adjust func(*tenant.Settings)) *tenant.Tenant {
	settings := tenant.Defaults()
	settings.Partitions = 8
	adjust(&settings)
	t := tenant.New(id, settings, seed, c.cfg.Partitions)
	c.change(func() {
		if old := c.tenants[id]; old != nil {
			t.Revision = old.Revision + 1
		}
		c.tenants[id] = t
	})
	return t
}

// SetTagKeys gives a tenant the keys of Datadog's tags.
func (c *Cluster) SetTagKeys(id string, keys tenant.TagKeys) {
	c.change(func() {
		c.tenants[id] = new(*c.tenants[id])
		c.tenants[id].TagKeys = keys
	})
}

// Fence makes the tenant's partitions turn back reads that know nothing of a wider span.
func (c *Cluster) Fence(id string, s tenant.Span) { c.change(func() { c.fences[id] = s }) }

// Reshard fences a tenant and adds the span to it.
func (c *Cluster) Reshard(id string, s tenant.Span) {
	c.Fence(id, s)
	c.change(func() {
		t := *c.tenants[id]
		t.Layout = tenant.NewLayout(id, seed, c.cfg.Partitions, append(slices.Clone(t.Layout.Spans), s)...)
		c.tenants[id] = &t
	})
}

// SetWatermark sets a partition's watermark for every tenant.
func (c *Cluster) SetWatermark(p model.Partition, mark int64) {
	c.SetOutlook(p, watermark.Outlook{Tenant: mark, Unseen: mark, Limit: mark})
}

// SetOutlook sets a partition's outlook, and so its watermark, for every tenant.
func (c *Cluster) SetOutlook(p model.Partition, o watermark.Outlook) {
	c.change(func() { c.outlooks[p] = o })
}

// SyncCatalog has the node learn of the tenants as they are now.
func (n *Node) SyncCatalog() { require.NoError(n.cluster.t, cache{n}.Sync(n.cluster.t.Context())) }

// Recover has a partition say that a recovery may have lost what it acknowledged until a time.
func (c *Cluster) Recover(p model.Partition, at int64) {
	c.change(func() { c.recoveries[p] = at })
}

// LoseCatalog makes every sync wait in vain.
func (c *Cluster) LoseCatalog() { c.change(func() { c.catalogDown = true }) }

// ElectCatalog makes every sync wait until the catalog has a leader again.
func (c *Cluster) ElectCatalog(takes time.Duration) {
	c.change(func() { c.catalogDown, c.catalogElects = true, true })
	time.AfterFunc(takes, func() { c.change(func() { c.catalogDown, c.catalogElects = false, false }) })
}

// Write commits the series, of which it needs the labels and not the IDs.
func (c *Cluster) Write(id string, batch ...model.Series) { c.WriteFrom(shard.Origin{}, id, batch...) }

// WriteFrom is Write for points that came through an intake.
func (c *Cluster) WriteFrom(from shard.Origin, id string, batch ...model.Series) {
	c.change(func() {
		layout := c.tenants[id].Layout
		hasher := model.NewHasher(seed, id)
		routed := map[model.Partition][]model.Series{}
		for _, s := range batch {
			s.ID = hasher.ID(s.Labels)
			parts := map[model.Partition]model.Series{}
			for _, point := range s.Points {
				p := layout.Route(s.ID, point.T)
				parts[p] = model.Series{ID: s.ID, Labels: s.Labels, Points: append(parts[p].Points, point)}
			}
			for _, h := range s.Histograms {
				p := layout.Route(s.ID, h.T)
				parts[p] = model.Series{ID: s.ID, Labels: s.Labels, Points: parts[p].Points, Histograms: append(parts[p].Histograms, h)}
			}
			for p, part := range parts {
				routed[p] = append(routed[p], part)
			}
		}
		for p, batch := range routed {
			c.commit(p, func(sh *shard.Shard) { sh.Append(id, from, batch) })
		}
	})
}

// Advance sets the clocks of all partitions, which otherwise stay at 0.
func (c *Cluster) Advance(now int64) { c.commitEverywhere(func(sh *shard.Shard) { sh.Advance(now) }) }

// Forget marks as idle the series that were last written before a time, so that a Snapshot may take them out of memory.
func (c *Cluster) Forget(before int64) {
	c.commitEverywhere(func(sh *shard.Shard) { sh.Forget(before) })
}

// Snapshot has every replica write its new points to a file.
func (c *Cluster) Snapshot() {
	for _, n := range c.Nodes {
		for _, r := range n.replicas {
			_, _, err := r.shard.Capture()()
			require.NoError(c.t, err)
		}
	}
}

// Delete commits a deletion.
func (c *Cluster) Delete(d shard.Deletion) {
	c.commitEverywhere(func(sh *shard.Shard) { sh.Delete(&d) })
}

func (c *Cluster) commitEverywhere(e entry) {
	c.change(func() {
		for p := range model.Partition(c.cfg.Partitions) {
			c.commit(p, e)
		}
	})
}

func (c *Cluster) commit(p model.Partition, e entry) {
	c.logs[p] = append(c.logs[p], e)
	for _, n := range c.Holders(p) {
		n.follow(n.replicas[p])
	}
}

// cache is a node's catalog.
type cache struct{ *Node }

func (c cache) Tenant(id string) (*tenant.Tenant, bool) {
	c.cluster.mu.Lock()
	defer c.cluster.mu.Unlock()
	t, ok := c.tenants[id]
	return t, ok
}

func (c cache) Replicas(p model.Partition) (ids []rpc.NodeID) {
	for _, n := range c.cluster.Holders(p) {
		ids = append(ids, n.ID())
	}
	return ids
}

func (c cache) Sync(ctx context.Context) error {
	return c.cluster.await(ctx, func() bool {
		if !c.cluster.catalogDown {
			c.tenants = maps.Clone(c.cluster.tenants)
		}
		return !c.cluster.catalogDown
	})
}

func (c cache) Resharded(ctx context.Context, t *tenant.Tenant) (wider *tenant.Tenant, _ error) {
	err := c.cluster.await(ctx, func() bool {
		wider = c.cluster.tenants[t.ID]
		c.tenants[t.ID] = wider
		return wider.Layout.ShardSize() > t.Layout.ShardSize()
	})
	return wider, err
}

var errFault = errors.New("injected fault")
