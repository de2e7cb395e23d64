package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodBind rpc.Method = "catalog.bind"
	methodCopy rpc.Method = "catalog.copy"

	// bindAgainAfter is the pause before a node is asked again, as it may have been elected since.
	bindAgainAfter = 200 * time.Millisecond
)

// ErrNotBinding says that some of those who act on a change may not have it.
var ErrNotBinding = errors.New("the change is made, but the nodes that keep some of the tenant's partitions have not confirmed that they have it; " +
	"do not rely on it until the same request succeeds")

// A bindRequest asks a node to bring its copy up to a version and save it, and then to report on some partitions.
// With a Version of 0 it only asks for the report.
type bindRequest struct {
	Version    uint64            `json:"version"`
	Partitions []model.Partition `json:"partitions"`
	// Fetch has a node that cannot reach the catalog take the caller's copy.
	Fetch bool `json:"fetch,omitempty"`
	// Vouch asks for the version of the node's copy as Bound, and for an error if its disk may be an old one. See revocation.go.
	Vouch bool `json:"vouch,omitempty"`
}

type bindReply struct {
	// Bound is no lower than any version that the node has confirmed, and the node's copy has it.
	Bound uint64                     `json:"bound"`
	Terms map[model.Partition]uint64 `json:"terms"`
	// Led has the voters of those of the partitions that the node leads.
	Led map[model.Partition][]rpc.NodeID `json:"led,omitempty"`
}

// ServeBinding answers other nodes' calls of Bind, Inherited and BoundRetention. save must put this copy on the disk, unless a given
// version is there already.
func (c *Catalog) ServeBinding(status func(multiraft.Group) (multiraft.Status, bool), save func(version uint64) error) {
	var mu sync.Mutex
	bound := c.Version()
	rpc.HandleJSON(c.cfg.Network, methodBind, func(ctx context.Context, from rpc.NodeID, req bindRequest) (bindReply, error) {
		if req.Fetch && c.Version() < req.Version && !c.Confirm(ctx) {
			_ = c.fetchSnapshot(ctx, from, methodCopy, req.Version) // The version shows a failure.
		}
		if c.Version() < req.Version {
			if err := c.Sync(ctx); err != nil {
				return bindReply{}, err
			}
		}
		if req.Version > 0 {
			if err := save(req.Version); err != nil {
				return bindReply{}, err
			}
		}
		// The terms and the bound are read under one lock, so whoever is told of a later term is also told of this version.
		mu.Lock()
		defer mu.Unlock()
		bound = max(bound, req.Version)
		rep := bindReply{Bound: bound, Terms: map[model.Partition]uint64{}, Led: map[model.Partition][]rpc.NodeID{}}
		serving := false
		for _, p := range req.Partitions {
			s, _ := status(multiraft.Group(p))
			serving = serving || s.Serving
			rep.Terms[p] = s.Term
			if s.Leading {
				rep.Led[p] = s.Voters
			}
		}
		if req.Vouch {
			if !serving {
				return bindReply{}, errNotServing
			}
			rep.Bound = c.Version()
		}
		return rep, nil
	})
	c.cfg.Network.Handle(methodCopy, func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) { return c.JSON(ctx) })
	rpc.HandleJSON(c.cfg.Network, methodRetention, func(_ context.Context, _ rpc.NodeID, id string) (knownRetention, error) {
		// A replica serves only once its disk is known not to be old, and so its node's copy too.
		first := tenant.NewLayout(id, c.cluster.Seed, c.cluster.Partitions, tenant.FirstSpan(1)).First()
		if s, _ := status(multiraft.Group(first)); !s.Serving {
			return knownRetention{}, errNotServing
		}
		return c.retentionOf(id), nil
	})
}

// Bind returns nil once whoever leads one of some partitions, now or later, goes by every change that this copy has.
//
// Rules and writes go on while their nodes are split from the catalog, by the settings that those nodes have. So a change
// on which a promise rests must not be reported as done before it has reached them. It is enough that the leader and most
// voters have it, since a later leader takes it from those. See Inherited.
func (c *Catalog) Bind(ctx context.Context, partitions []model.Partition) error {
	if len(partitions) == 0 {
		return nil
	}
	return c.bind(ctx, bindRequest{Version: c.Version(), Partitions: partitions}, nil)
}

// bind asks the replicas of a request's partitions until they are all bound. placements is as in binding.
func (c *Catalog) bind(ctx context.Context, req bindRequest, placements map[model.Partition]Placement) error {
	return c.askReplicas(ctx, req, &binding{placements: placements})
}

// askReplicas sends a request to the replicas of its partitions, again and again, until b has enough answers.
func (c *Catalog) askReplicas(ctx context.Context, req bindRequest, b *binding) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	b.replicas, b.replies = map[model.Partition][]rpc.NodeID{}, map[rpc.NodeID]bindReply{}
	held := map[rpc.NodeID][]model.Partition{}
	for _, p := range req.Partitions {
		b.replicas[p] = c.Replicas(p)
		for _, node := range b.replicas[p] {
			held[node] = append(held[node], p)
		}
	}
	var askers sync.WaitGroup
	for node, own := range held {
		askers.Go(func() {
			for ok := true; ok; ok = clock.Sleep(ctx, bindAgainAfter) {
				rep, err := rpc.CallJSON[bindReply](ctx, c.cfg.Network, node, rpc.Control, methodBind, bindRequest{req.Version, own, req.Fetch, req.Vouch})
				if err == nil && b.confirm(node, rep) {
					cancel()
				}
			}
		})
	}
	askers.Wait()
	if len(b.replicas) > b.spare {
		return ErrNotBinding
	}
	return nil
}

// A binding collects the answers to one call of Bind.
type binding struct {
	mu sync.Mutex
	// replicas has the partitions that are not bound yet, and replies the nodes that have confirmed.
	replicas map[model.Partition][]rpc.NodeID
	replies  map[rpc.NodeID]bindReply
	// placements is set for a change that is read from most voters, and not acted on by the leader.
	placements map[model.Partition]Placement
	// spare is how many of the partitions may stay unbound.
	spare int
}

// confirm notes an answer, and reports whether enough partitions are now bound.
func (b *binding) confirm(node rpc.NodeID, rep bindReply) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.replies[node] = rep
	for p := range b.replicas {
		if b.binds(p) {
			delete(b.replicas, p)
		}
	}
	return len(b.replicas) <= b.spare
}

// binds reports whether all of a partition's replicas have confirmed, or else a leader and most voters in its term.
// With a placement, most of its voters must have confirmed. That is also enough, unless the partition has yet to get those voters.
func (b *binding) binds(p model.Partition) bool {
	if placed, ok := b.placements[p]; ok {
		silent := slices.DeleteFunc(slices.Clone(placed.Voters), func(node rpc.NodeID) bool { return b.replies[node].Terms != nil })
		if most := 2*len(silent) < len(placed.Voters); !most || !placed.Moving {
			return most
		}
	}
	if !slices.ContainsFunc(b.replicas[p], func(node rpc.NodeID) bool { return b.replies[node].Terms == nil }) {
		return true
	}
	for _, leader := range b.replies {
		following := 0
		for _, voter := range leader.Led[p] {
			if b.replies[voter].Terms[p] == leader.Terms[p] {
				following++
			}
		}
		if 2*following > len(leader.Led[p]) {
			return true
		}
	}
	return false
}

// An inheritance is what Inherited knows of one partition.
type inheritance struct {
	// term is the last in which this node has led the partition with every change that was bound.
	term   atomic.Uint64
	asking atomic.Bool
}

// Inherited reports whether this copy has every change that was bound to a partition before this node came to lead it.
// Until then the node must evaluate none of the partition's rules, and take no writes for it. It does not block: if the
// answer is no, it begins to ask the other voters, which needs no more than leading does.
func (c *Catalog) Inherited(p model.Partition, status multiraft.Status) bool {
	h := &c.inheritances[p]
	if h.term.Load() == status.Term {
		return true
	}
	if h.asking.CompareAndSwap(false, true) {
		go func() {
			defer h.asking.Store(false)
			if c.inherit(p, status) {
				h.term.Store(status.Term)
			}
		}()
	}
	return false
}

// inherit reports whether this copy has come to have all that is bound at most of a partition's voters.
func (c *Catalog) inherit(p model.Partition, status multiraft.Status) bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	outcomes := make(chan bool, len(status.Voters))
	for _, voter := range status.Voters {
		go func() { outcomes <- c.inheritFrom(ctx, voter, p, status.Term) }()
	}
	inherited, majority := 0, len(status.Voters)/2+1
	for answered := 1; answered <= len(status.Voters); answered++ {
		if <-outcomes {
			inherited++
		}
		if inherited >= majority {
			return true
		}
	}
	return false
}

func (c *Catalog) inheritFrom(ctx context.Context, voter rpc.NodeID, p model.Partition, term uint64) bool {
	asking, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	rep, err := rpc.CallJSON[bindReply](asking, c.cfg.Network, voter, rpc.Control, methodBind, bindRequest{Partitions: []model.Partition{p}})
	// A voter that is still in an earlier term may yet confirm a change for that term's leader.
	if err != nil || rep.Terms[p] < term {
		return false
	}
	// The catalog's replicas send only what is missing, so they come first.
	if c.Version() < rep.Bound && !c.Confirm(ctx) {
		_ = c.fetchSnapshot(ctx, voter, methodCopy, rep.Bound) // The version shows a failure.
	}
	return c.Version() >= rep.Bound
}

// BindTenant is Bind for all of a tenant's partitions, if there is such a tenant.
func (c *Catalog) BindTenant(ctx context.Context, id string) error {
	if t, ok := c.Tenant(id); ok {
		return c.Bind(ctx, t.Layout.Partitions())
	}
	return nil
}
