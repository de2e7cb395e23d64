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
	methodMeet rpc.Method = rpc.Open + "meet"
	methodJoin rpc.Method = rpc.Open + "join"

	meetWithin = 2 * time.Second
	joinWithin = 30 * time.Second
	// rememberFor is how long a report to the convener counts, and a pledge binds.
	rememberFor   = 10 * time.Second
	complainEvery = 10 * time.Second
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
	InitialCluster func(founders []catalog.Member) (catalog.InitialCluster, error)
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

	mu       sync.Mutex
	catalog  *catalog.Catalog
	gathered bool
	convener string
	// rumours are the conveners that callers have named since the last round.
	rumours   []string
	reports   map[string]report
	pledgedTo string
	pledgedAt time.Time
}

type report struct {
	member catalog.Member
	at     time.Time
}

// terms are the flags that all founders must share.
type terms struct{ Expect, Partitions, Replicas int }

type greeting struct {
	From     catalog.Member `json:"from"`
	Terms    terms          `json:"terms"`
	Convener string         `json:"convener"`
	Pledge   bool           `json:"pledge,omitempty"`
}

type meeting struct {
	Member   catalog.Member `json:"member"`
	Formed   bool           `json:"formed,omitempty"`
	Convener string         `json:"convener,omitempty"`
	Pledged  bool           `json:"pledged,omitempty"`
}

// New starts to answer other nodes.
func New(cfg Config) *Bootstrapper {
	m := &Bootstrapper{cfg: cfg, verified: make(chan struct{}), convener: cfg.Self.Peer, reports: map[string]report{}}
	rpc.HandleJSON(cfg.Network, methodMeet, m.greet)
	rpc.HandleJSON(cfg.Network, methodJoin, m.admit)
	rpc.HandleJSON(cfg.Network, methodInquire, m.answer)
	return m
}

// Serve lets other nodes join through this one, whose copy of the catalog is on its disk.
func (m *Bootstrapper) Serve(c *catalog.Catalog) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catalog, m.gathered = c, true
}

func (m *Bootstrapper) served() *catalog.Catalog {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.catalog
}

// JoinOrBootstrap returns once the node is a member of a cluster, with that cluster's catalog.
func (m *Bootstrapper) JoinOrBootstrap(ctx context.Context) (catalog.Snapshot, error) {
	began := time.Now()
	complaint := began.Add(complainEvery)
	for hints := []string(nil); ; {
		met, err := m.meet(ctx, append(hints, m.cfg.Seeds...), false)
		var s catalog.Snapshot
		var tryErr error
		if i := slices.IndexFunc(met, func(x meeting) bool { return x.Formed }); i >= 0 {
			s, tryErr = m.join(ctx, met[i].Member.Peer)
		} else {
			s, tryErr = m.found(ctx, m.converge(met))
		}
		if tryErr == nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.gathered = true
			return s, nil
		}
		if time.Now().After(complaint) {
			m.cfg.Logger.Warn("still looking for the cluster", "why", errors.Join(tryErr, err))
			complaint = time.Now().Add(complainEvery)
		}
		hints = m.hints(met)
		if len(met) == 0 && time.Since(began) > seedsFirst {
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
	var greetings sync.WaitGroup
	errs := make([]error, len(m.cfg.Seeds))
	for i, seed := range m.cfg.Seeds {
		greetings.Go(func() {
			var met []meeting
			met, errs[i] = m.meet(ctx, []string{seed}, false)
			if len(met) > 0 {
				accepted.Store(true)
			}
			if errors.Is(errs[i], rpc.ErrRejected) && m.mayBeMember(ctx, seed) {
				errs[i] = nil
			}
		})
	}
	greetings.Wait()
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

// meet greets all addresses at once, and returns the answers of those that are not this node.
func (m *Bootstrapper) meet(ctx context.Context, addresses []string, pledge bool) ([]meeting, error) {
	ctx, cancel := context.WithTimeout(ctx, meetWithin+time.Duration(len(addresses))*10*time.Millisecond)
	defer cancel()
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	met := make([]meeting, len(addresses))
	errs := make([]error, len(addresses))
	m.mu.Lock()
	g := greeting{From: m.cfg.Self, Terms: m.terms(), Convener: m.convener, Pledge: pledge}
	m.mu.Unlock()
	var all sync.WaitGroup
	for i, address := range addresses {
		all.Go(func() {
			met[i], errs[i] = rpc.AskJSON[meeting](ctx, m.cfg.Network, address, methodMeet, g)
			if met[i].Formed && met[i].Member.ID != m.cfg.Self.ID {
				cancel()
			}
		})
	}
	all.Wait()
	met = slices.DeleteFunc(met, func(x meeting) bool { return x.Member.ID == 0 || x.Member.ID == m.cfg.Self.ID })
	return met, errors.Join(errs...)
}

func (m *Bootstrapper) terms() terms {
	t := terms{m.cfg.Expect, m.cfg.Partitions, m.cfg.Replicas}
	if m.cfg.Saved != nil {
		t.Expect = 0
	}
	return t
}

// converge picks the convener among the nodes that this one has heard from
// itself, so that a dead one is forgotten. If that is this node, it returns who has reported.
func (m *Bootstrapper) converge(met []meeting) (present []catalog.Member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, x := range met {
		if x.Convener != "" {
			m.reports[x.Member.Peer] = report{x.Member, time.Now()}
		}
	}
	m.reports[m.cfg.Self.Peer] = report{m.cfg.Self, time.Now()}
	maps.DeleteFunc(m.reports, func(_ string, r report) bool { return time.Since(r.at) > rememberFor })
	addresses := slices.Sorted(maps.Keys(m.reports))
	m.convener = addresses[0]
	if m.convener != m.cfg.Self.Peer {
		return nil
	}
	for _, address := range addresses {
		present = append(present, m.reports[address].member)
	}
	return present
}

func (m *Bootstrapper) hints(met []meeting) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	hints := append(m.rumours, m.convener)
	m.rumours = nil
	for _, x := range met {
		hints = append(hints, cmp.Or(x.Convener, m.convener))
	}
	return hints
}

func (m *Bootstrapper) found(ctx context.Context, present []catalog.Member) (catalog.Snapshot, error) {
	switch {
	case m.terms().Expect == 0:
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
	met, err := m.meet(ctx, others, true)
	founders := []catalog.Member{m.cfg.Self}
	for _, x := range met {
		if x.Formed {
			return m.join(ctx, x.Member.Peer)
		}
		if x.Pledged {
			founders = append(founders, x.Member)
		}
	}
	if len(founders) < m.cfg.Expect || !m.pledge(m.cfg.Self.Peer) {
		short := fmt.Errorf("%d of the %d expected nodes have pledged", len(founders), m.cfg.Expect)
		return catalog.Snapshot{}, errors.Join(short, err)
	}
	for i := range founders {
		founders[i].Joined = time.Now().UnixMilli()
	}
	initial, err := m.cfg.InitialCluster(founders)
	return catalog.InitialSnapshot(initial), err
}

func (m *Bootstrapper) pledge(to string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.gathered || to > m.convener || (m.pledgedTo != to && time.Since(m.pledgedAt) < rememberFor) {
		return false
	}
	m.pledgedTo, m.pledgedAt = to, time.Now()
	return true
}

func (m *Bootstrapper) join(ctx context.Context, through string) (catalog.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, joinWithin)
	defer cancel()
	return rpc.AskJSON[catalog.Snapshot](ctx, m.cfg.Network, through, methodJoin, m.cfg.Self)
}

func (m *Bootstrapper) greet(_ context.Context, _ rpc.NodeID, g greeting) (meeting, error) {
	answer, err := m.note(g)
	answer.Pledged = g.Pledge && answer.Convener != "" && m.pledge(g.From.Peer)
	return answer, err
}

func (m *Bootstrapper) note(g greeting) (meeting, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch mine := m.terms(); {
	case m.catalog != nil:
		return meeting{Member: m.cfg.Self, Formed: true}, nil
	case mine.Expect == 0 || g.Terms.Expect == 0:
		return meeting{Member: m.cfg.Self}, nil
	case g.Terms != mine:
		return meeting{}, fmt.Errorf("all founders need the same --expect, --partitions and --replicas, but %s has %v and %s has %v",
			g.From.Peer, g.Terms, m.cfg.Self.Peer, mine)
	}
	m.reports[g.From.Peer] = report{g.From, time.Now()}
	if g.Convener < m.convener && !m.gathered && !slices.Contains(m.rumours, g.Convener) {
		m.rumours = append(m.rumours, g.Convener)
	}
	return meeting{Member: m.cfg.Self, Convener: m.convener}, nil
}

func (m *Bootstrapper) admit(ctx context.Context, _ rpc.NodeID, newcomer catalog.Member) (catalog.Snapshot, error) {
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
