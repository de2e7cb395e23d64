// Package bootstrap finds a starting node its cluster, or founds one.
//
// A node asks its seeds. If one belongs to a cluster, the node joins that. If
// none does, the nodes converge on the lowest address that any of them has heard
// of, the convener, and report to it. Once enough have, the convener asks each
// for a pledge and writes the charter. A node pledges to one convener at a time,
// so it is a founder of at most one cluster.
//
// A node's catalog can itself be wrong: its disk may be an old copy, or it may have lost its disk and
// founded a cluster beside its own. Only other nodes can know. So a node that is called by one that its
// catalog does not list, or that cannot reach those that it does list, asks for the other's catalog and
// compares (inquiry.go, verify.go).
package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodDiscover rpc.Method = rpc.Open + "discover"
	methodJoin     rpc.Method = rpc.Open + "join"

	discoverTimeout = 2 * time.Second
	joinTimeout     = 30 * time.Second
	// rememberFor is how long a report to the convener counts, and a pledge binds.
	rememberFor  = 10 * time.Second
	warnInterval = 10 * time.Second
	// seedsFirst is how long a node whose seeds are all silent ignores a cluster that calls at its
	// address. It has then most likely lost its disk, and its seeds have left since it first joined.
	seedsFirst = 10 * time.Second
)

// Config describes the node and the cluster that it would found.
type Config struct {
	Network *rpc.Network
	Self    catalog.Member
	Seeds   []string
	// Expect is how many nodes found a cluster. With 0 the node only joins one.
	Expect               int
	Partitions, Replicas int
	// InitialCluster writes the charter for some founders.
	InitialCluster func(members []catalog.Member) (catalog.InitialCluster, error)
	// Saved is the catalog on the node's disk, if there is one. Such a node founds no cluster, whatever Expect says.
	Saved *catalog.Snapshot
	// Lost are the members that "tidemark recover" has given up.
	Lost []rpc.NodeID
	// Save makes a catalog durable.
	Save   func(catalog.Snapshot) error
	Logger *slog.Logger
}

// Bootstrapper is one node's part in finding and founding.
type Bootstrapper struct {
	cfg Config
	// verified is closed when Watch begins.
	verified chan struct{}
	// lastCaller and ignoredAt belong to Watch.
	lastCaller string
	ignoredAt  time.Time

	mu          sync.Mutex
	catalog     *catalog.Catalog
	joined      bool
	coordinator string
	// candidates are the conveners that callers have named since the last round.
	candidates []string
	reports    map[string]report
	promisedTo string
	promisedAt time.Time
}

type report struct {
	member catalog.Member
	at     time.Time
}

// clusterFlags are the flags that all founders must share.
type clusterFlags struct{ Expect, Partitions, Replicas int }

type discoverRequest struct {
	From        catalog.Member `json:"from"`
	Flags       clusterFlags   `json:"flags"`
	Coordinator string         `json:"coordinator"`
	WantPromise bool           `json:"want_promise,omitempty"`
}

type discoverResponse struct {
	Member      catalog.Member `json:"member"`
	InCluster   bool           `json:"in_cluster,omitempty"`
	Coordinator string         `json:"coordinator,omitempty"`
	Promised    bool           `json:"promised,omitempty"`
}

// New starts to answer other nodes.
func New(cfg Config) *Bootstrapper {
	m := &Bootstrapper{cfg: cfg, verified: make(chan struct{}), coordinator: cfg.Self.Peer, reports: map[string]report{}}
	rpc.HandleJSON(cfg.Network, methodDiscover, m.serveDiscover)
	rpc.HandleJSON(cfg.Network, methodJoin, m.serveJoin)
	rpc.HandleJSON(cfg.Network, methodInquire, m.serveInquiry)
	return m
}

// Serve lets other nodes join through this one, whose copy of the catalog is on its disk.
func (m *Bootstrapper) Serve(c *catalog.Catalog) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catalog, m.joined = c, true
}

func (m *Bootstrapper) served() *catalog.Catalog {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.catalog
}

// JoinOrBootstrap returns once the node is a member of a cluster, with that cluster's catalog.
func (m *Bootstrapper) JoinOrBootstrap(ctx context.Context) (catalog.Snapshot, error) {
	began := time.Now()
	nextWarning := began.Add(warnInterval)
	for hints := []string(nil); ; {
		responses, err := m.discover(ctx, append(hints, m.cfg.Seeds...), false)
		var s catalog.Snapshot
		var tryErr error
		if i := slices.IndexFunc(responses, func(x discoverResponse) bool { return x.InCluster }); i >= 0 {
			s, tryErr = m.join(ctx, responses[i].Member.Peer)
		} else {
			s, tryErr = m.bootstrap(ctx, m.chooseCoordinator(responses))
		}
		if tryErr == nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.joined = true
			return s, nil
		}
		if time.Now().After(nextWarning) {
			m.cfg.Logger.Warn("still looking for the cluster", "why", errors.Join(tryErr, err))
			nextWarning = time.Now().Add(warnInterval)
		}
		hints = m.hints(responses)
		if len(responses) == 0 && time.Since(began) > seedsFirst {
			select {
			case caller := <-m.cfg.Network.UnknownCallers():
				hints = append(hints, caller)
			default:
			}
		}
		if !clock.Sleep(ctx, time.Duration(100+m.cfg.Expect)*time.Millisecond+min(time.Since(began)/10, time.Second)) {
			return catalog.Snapshot{}, ctx.Err()
		}
	}
}

// CheckSeeds greets every seed, which thereby learns this node's address. It
// fails if one turns the node away as a stranger, and none accepts it. A stranger at the address
// of one of this node's own members does not count: it is that member, which has lost its disk.
func (m *Bootstrapper) CheckSeeds(ctx context.Context) error {
	var accepted atomic.Bool
	var calls sync.WaitGroup
	errs := make([]error, len(m.cfg.Seeds))
	for i, seed := range m.cfg.Seeds {
		calls.Go(func() {
			var responses []discoverResponse
			responses, errs[i] = m.discover(ctx, []string{seed}, false)
			if len(responses) > 0 {
				accepted.Store(true)
			}
			if errors.Is(errs[i], rpc.ErrRejected) && m.mayBeMember(ctx, seed) {
				errs[i] = nil
			}
		})
	}
	calls.Wait()
	if err := errors.Join(errs...); !accepted.Load() && errors.Is(err, rpc.ErrRejected) {
		return err
	}
	return nil
}

// mayBeMember asks a seed for its own address, which --join may spell differently, and looks for that in the catalog.
func (m *Bootstrapper) mayBeMember(ctx context.Context, seed string) bool {
	f, err := m.inquire(ctx, seed, inquiry{})
	if err != nil {
		return !errors.Is(err, rpc.ErrRejected)
	}
	_, listed := m.served().Snapshot().MemberAt(f.Address)
	return listed
}

// discover greets all addresses at once, and returns the answers of those that are not this node.
func (m *Bootstrapper) discover(ctx context.Context, addresses []string, wantPromise bool) ([]discoverResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, discoverTimeout+time.Duration(len(addresses))*10*time.Millisecond)
	defer cancel()
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	responses := make([]discoverResponse, len(addresses))
	errs := make([]error, len(addresses))
	m.mu.Lock()
	g := discoverRequest{From: m.cfg.Self, Flags: m.flags(), Coordinator: m.coordinator, WantPromise: wantPromise}
	m.mu.Unlock()
	var all sync.WaitGroup
	for i, address := range addresses {
		all.Go(func() {
			responses[i], errs[i] = rpc.AskJSON[discoverResponse](ctx, m.cfg.Network, address, methodDiscover, g)
			if responses[i].InCluster && responses[i].Member.ID != m.cfg.Self.ID {
				cancel()
			}
		})
	}
	all.Wait()
	responses = slices.DeleteFunc(responses, func(x discoverResponse) bool { return x.Member.ID == 0 || x.Member.ID == m.cfg.Self.ID })
	return responses, errors.Join(errs...)
}

func (m *Bootstrapper) flags() clusterFlags {
	t := clusterFlags{m.cfg.Expect, m.cfg.Partitions, m.cfg.Replicas}
	if m.cfg.Saved != nil {
		t.Expect = 0
	}
	return t
}

// chooseCoordinator picks the convener among the nodes that this one has heard from
// itself, so that a dead one is forgotten. If that is this node, it returns who has reported.
func (m *Bootstrapper) chooseCoordinator(responses []discoverResponse) (present []catalog.Member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, x := range responses {
		if x.Coordinator != "" {
			m.reports[x.Member.Peer] = report{x.Member, time.Now()}
		}
	}
	m.reports[m.cfg.Self.Peer] = report{m.cfg.Self, time.Now()}
	maps.DeleteFunc(m.reports, func(_ string, r report) bool { return time.Since(r.at) > rememberFor })
	addresses := slices.Sorted(maps.Keys(m.reports))
	m.coordinator = addresses[0]
	if m.coordinator != m.cfg.Self.Peer {
		return nil
	}
	for _, address := range addresses {
		present = append(present, m.reports[address].member)
	}
	return present
}

func (m *Bootstrapper) hints(responses []discoverResponse) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	hints := append(m.candidates, m.coordinator)
	m.candidates = nil
	for _, x := range responses {
		hints = append(hints, cmp.Or(x.Coordinator, m.coordinator))
	}
	return hints
}

func (m *Bootstrapper) bootstrap(ctx context.Context, present []catalog.Member) (catalog.Snapshot, error) {
	switch {
	case m.flags().Expect == 0:
		return catalog.Snapshot{}, errors.New("no node of --join belongs to a cluster; give --expect to found one")
	case present == nil:
		return catalog.Snapshot{}, errors.New("another node is to found the cluster, and has not yet")
	case len(present) < m.cfg.Expect:
		return catalog.Snapshot{}, fmt.Errorf("%d of the %d expected nodes have met", len(present), m.cfg.Expect)
	}
	var others []string
	for _, member := range present[1:] {
		others = append(others, member.Peer)
	}
	responses, err := m.discover(ctx, others, true)
	members := []catalog.Member{m.cfg.Self}
	for _, x := range responses {
		if x.InCluster {
			return m.join(ctx, x.Member.Peer)
		}
		if x.Promised {
			members = append(members, x.Member)
		}
	}
	if len(members) < m.cfg.Expect || !m.promise(m.cfg.Self.Peer) {
		short := fmt.Errorf("%d of the %d expected nodes have pledged", len(members), m.cfg.Expect)
		return catalog.Snapshot{}, errors.Join(short, err)
	}
	for i := range members {
		members[i].Joined = time.Now().UnixMilli()
	}
	initial, err := m.cfg.InitialCluster(members)
	return catalog.InitialSnapshot(initial), err
}

func (m *Bootstrapper) promise(to string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.joined || to > m.coordinator || (m.promisedTo != to && time.Since(m.promisedAt) < rememberFor) {
		return false
	}
	m.promisedTo, m.promisedAt = to, time.Now()
	return true
}

func (m *Bootstrapper) join(ctx context.Context, through string) (catalog.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	return rpc.AskJSON[catalog.Snapshot](ctx, m.cfg.Network, through, methodJoin, m.cfg.Self)
}

func (m *Bootstrapper) serveDiscover(_ context.Context, _ rpc.NodeID, g discoverRequest) (discoverResponse, error) {
	answer, err := m.recordCaller(g)
	answer.Promised = g.WantPromise && answer.Coordinator != "" && m.promise(g.From.Peer)
	return answer, err
}

func (m *Bootstrapper) recordCaller(g discoverRequest) (discoverResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch mine := m.flags(); {
	case m.catalog != nil:
		return discoverResponse{Member: m.cfg.Self, InCluster: true}, nil
	case mine.Expect == 0 || g.Flags.Expect == 0:
		return discoverResponse{Member: m.cfg.Self}, nil
	case g.Flags != mine:
		return discoverResponse{}, fmt.Errorf("all founders need the same --expect, --partitions and --replicas, but %s has %v and %s has %v",
			g.From.Peer, g.Flags, m.cfg.Self.Peer, mine)
	}
	m.reports[g.From.Peer] = report{g.From, time.Now()}
	if g.Coordinator < m.coordinator && !m.joined && !slices.Contains(m.candidates, g.Coordinator) {
		m.candidates = append(m.candidates, g.Coordinator)
	}
	return discoverResponse{Member: m.cfg.Self, Coordinator: m.coordinator}, nil
}

func (m *Bootstrapper) serveJoin(ctx context.Context, _ rpc.NodeID, newcomer catalog.Member) (catalog.Snapshot, error) {
	c := m.served()
	if c == nil {
		return catalog.Snapshot{}, errors.New("this node has not joined a cluster yet")
	}
	if _, founder := c.Member(newcomer.ID); !founder {
		select {
		case <-m.verified:
		case <-ctx.Done():
			return catalog.Snapshot{}, ctx.Err()
		}
		newcomer.Joined = time.Now().UnixMilli()
		if err := c.Apply(ctx, catalog.Change{Join: &newcomer}); err != nil {
			return catalog.Snapshot{}, err
		}
	}
	// Unsaved, the newcomer would look like proof of an old disk if this node restarted now.
	s := c.Snapshot()
	return s, m.cfg.Save(s)
}
