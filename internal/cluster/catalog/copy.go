package catalog

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Config is what a node's copy of the catalog needs to stay current.
type Config struct {
	Network *rpc.Network
	Clock   clock.Clock // nil means the machine's
	Logger  *slog.Logger
	// Cut, if set, reports whether a fault keeps this copy from the catalog's replicas.
	Cut func() bool
	// MayMakeTenant, if set, is budget.Budget's.
	MayMakeTenant func(tenants int) error
}

// Catalog is one node's copy of the catalog. It is safe for concurrent use.
type Catalog struct {
	cfg     Config
	cluster Cluster
	leader  atomic.Uint64
	syncs   coalescer
	// unconfirmedUntil is the reading of the monotonic clock before which Confirm does not try.
	unconfirmedUntil atomic.Int64
	// inOutage says that the last Sync found no majority in all of changeTimeout.
	inOutage atomic.Bool
	// syncTook is how long the catalog's leader took to answer the last Sync.
	syncTook atomic.Int64
	// leaseUntil is by the monotonic clock. See lease.go.
	leaseUntil atomic.Int64
	// tokensUntil is by the monotonic clock. See revocation.go.
	tokensUntil atomic.Int64
	// inheritances has an element for each partition.
	inheritances []inheritance
	// retentionsBound has, for each partition, a version that BindRetentions has brought most of its voters up to.
	retentionsBound []atomic.Uint64
	// encodings keep many nodes that ask for the whole catalog from each costing a copy of it.
	encodings coalescer
	// fetching has an element while the whole catalog is being fetched.
	fetching chan struct{}
	patience Patience
	// changing is held by the one call of sendChange whose reply has changes.
	changing    sync.Mutex
	reshardings singleflight.Group

	// following is held to change or replace the state. Its holder may read that without mu.
	following sync.Mutex

	mu      sync.RWMutex
	state   *state
	changed chan struct{}
	// newerLayouts holds the layouts that this node has learned from a tenant's partitions (see Resharded), which
	// the catalog's log may not have yet.
	newerLayouts map[string]tenant.Layout
	// neededFence is the lowest Fence that voids all of this node's attempts whose outcome is unknown.
	neededFence uint64

	tenantList  atomic.Pointer[tenantList]
	tokenSurvey atomic.Pointer[tokenSurvey]
}

// New returns a copy that starts from a snapshot. Run keeps it current.
func New(cfg Config, from Snapshot) (*Catalog, error) {
	s, err := newState(from)
	if err != nil {
		return nil, err
	}
	if cfg.Clock == nil {
		cfg.Clock = clock.System()
	}
	return &Catalog{
		cfg: cfg, newerLayouts: map[string]tenant.Layout{}, cluster: from.InitialCluster.Cluster, state: s,
		changed: make(chan struct{}), fetching: make(chan struct{}, 1), inheritances: make([]inheritance, from.InitialCluster.Cluster.Partitions),
		retentionsBound: make([]atomic.Uint64, from.InitialCluster.Cluster.Partitions),
	}, nil
}

func read[T any](c *Catalog, f func(*state) T) T {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return f(c.state)
}

// Snapshot returns the whole copy.
func (c *Catalog) Snapshot() Snapshot { return read(c, (*state).clone) }

// Cluster returns what was fixed when the cluster was bootstrapped.
func (c *Catalog) Cluster() Cluster { return c.cluster }

// InitialCluster returns the catalog as it was before its first change.
func (c *Catalog) InitialCluster() InitialCluster {
	return read(c, func(s *state) InitialCluster { return s.InitialCluster })
}

// Version counts the changes that the copy has seen.
func (c *Catalog) Version() uint64 { return read(c, func(s *state) uint64 { return s.Version }) }

// TopologyVersion rises whenever members or placements change, or a tenant is to be resharded.
// Those are rare, compared with the changes that tenants make.
func (c *Catalog) TopologyVersion() uint64 {
	return read(c, func(s *state) uint64 { return s.topologyVersion })
}

// Changed returns a channel that is closed at the next change.
func (c *Catalog) Changed() <-chan struct{} {
	return read(c, func(*state) <-chan struct{} { return c.changed })
}

// Members returns those that have not left for good, sorted by URL.
func (c *Catalog) Members() []Member { return read(c, func(s *state) []Member { return s.members }) }

// Member finds a member, also one that has left.
func (c *Catalog) Member(id rpc.NodeID) (Member, bool) {
	m := read(c, func(s *state) Member { return s.Members[id] })
	return m, m.ID != 0
}

// Placements returns the placement of every group, the catalog's own included.
func (c *Catalog) Placements() map[multiraft.Group]Placement {
	return read(c, func(s *state) map[multiraft.Group]Placement { return maps.Clone(s.Placements) })
}

// Replicas returns every node that holds or is getting a replica of p, the preferred leader first.
func (c *Catalog) Replicas(p model.Partition) []rpc.NodeID { return c.Holders(multiraft.Group(p)) }

// Holders is Replicas for any group.
func (c *Catalog) Holders(g multiraft.Group) []rpc.NodeID {
	return read(c, func(s *state) []rpc.NodeID { return s.Placements[g].Holders() })
}

// Tenant finds a tenant. One that is not found may still exist, unless Sync has just succeeded.
func (c *Catalog) Tenant(id string) (*tenant.Tenant, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	t := c.state.tenants[id]
	if newer, ok := c.newerLayouts[id]; ok && t != nil && newer.ShardSize() > t.Layout.ShardSize() {
		t = t.WithLayout(newer)
	}
	return t, t != nil
}

// TenantCount is how many tenants there are.
func (c *Catalog) TenantCount() int { return read(c, func(s *state) int { return len(s.tenants) }) }

// Tenants returns all tenants, sorted by ID, each with the layout that the catalog's log gives it.
func (c *Catalog) Tenants() []*tenant.Tenant {
	known := c.tenantList.Load()
	list := read(c, func(s *state) *tenantList {
		if known != nil && known.of == s && known.version == s.Version {
			return known
		}
		return &tenantList{s, s.Version, slices.Collect(maps.Values(s.tenants))}
	})
	if list != known {
		slices.SortFunc(list.tenants, func(a, b *tenant.Tenant) int { return cmp.Compare(a.ID, b.ID) })
		c.tenantList.Store(list)
	}
	return slices.Clone(list.tenants)
}

// A tenantList is what Tenants last returned. Sorting 30,000 takes 25 ms, and the balancer asks for them every second.
type tenantList struct {
	of      *state
	version uint64
	tenants []*tenant.Tenant
}

// Overrides returns the settings that have been named for a tenant, or for tenant.Template.
func (c *Catalog) Overrides(id string) tenant.Overrides {
	return read(c, func(s *state) tenant.Overrides {
		if id == tenant.Template {
			return s.Template
		}
		return s.Tenants[id].Overrides
	})
}

// Template returns the settings of a tenant that has none of its own.
func (c *Catalog) Template() tenant.Settings {
	return read(c, func(s *state) tenant.Settings {
		settings, _ := s.settings(TenantRecord{}) // Checked when they were set.
		return settings
	})
}

// RuleGroups returns a tenant's groups, sorted by namespace and name.
func (c *Catalog) RuleGroups(tenant string) []*RuleGroup {
	return read(c, func(s *state) []*RuleGroup { return s.RuleGroups[tenant] })
}

// RuleGroupsAt returns the groups whose owner partition is p.
func (c *Catalog) RuleGroupsAt(p model.Partition) []*RuleGroup {
	return read(c, func(s *state) []*RuleGroup { return s.groupsByOwner[p] })
}

// RulesVersion is the Version at the last change of any rule group, or deletion of any tenant. A partition that has
// applied a deletion takes new groups only from a catalog that is as new as that.
func (c *Catalog) RulesVersion() uint64 {
	return read(c, func(s *state) uint64 { return max(s.RulesVersion, s.lastDeletion) })
}

// Token finds a token by its ID.
func (c *Catalog) Token(id string) (Token, bool) {
	t := read(c, func(s *state) Token { return s.Tokens[id] })
	return t, t.ID != ""
}

// Revoked reports whether a token with this ID has been revoked.
func (c *Catalog) Revoked(id string) bool {
	return read(c, func(s *state) bool { return slices.Contains(s.Revoked, id) })
}

// Tokens returns all tokens, oldest first.
func (c *Catalog) Tokens() []Token { return c.TokensThat(func(Token) bool { return true }) }

// TokensThat is Tokens for those that match, which spares copying and sorting tens of thousands. match must not call the Catalog.
func (c *Catalog) TokensThat(match func(Token) bool) []Token {
	all := read(c, func(s *state) (all []Token) {
		for _, t := range s.Tokens {
			if match(t) {
				all = append(all, t)
			}
		}
		return all
	})
	slices.SortFunc(all, func(a, b Token) int { return cmp.Or(cmp.Compare(a.CreatedAt, b.CreatedAt), cmp.Compare(a.ID, b.ID)) })
	return all
}
