package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodBind rpc.Method = "catalog.bind"

	// bindAgainAfter is the pause before a node is asked again, as it may have been elected since.
	bindAgainAfter = 200 * time.Millisecond
)

// ErrNotBinding says that some of those who act on a change may not have it.
var ErrNotBinding = errors.New("the change is made, but the nodes that keep some of the tenant's partitions have not confirmed that they have it; " +
	"do not rely on it until the same request succeeds")

// A bindRequest asks a node to bring its copy up to a version, and then to say which of some partitions it leads.
type bindRequest struct {
	Version    uint64            `json:"version"`
	Partitions []model.Partition `json:"partitions"`
}

// ServeBinding answers other nodes' calls of Bind.
func (c *Catalog) ServeBinding(leads func(model.Partition) bool) {
	rpc.HandleJSON(c.cfg.Network, methodBind, func(ctx context.Context, _ rpc.NodeID, req bindRequest) ([]model.Partition, error) {
		if c.Version() < req.Version {
			if err := c.Sync(ctx); err != nil {
				return nil, err
			}
		}
		return slices.DeleteFunc(req.Partitions, func(p model.Partition) bool { return !leads(p) }), nil
	})
}

// Bind returns nil once the leader and most replicas of each of some partitions have every change that this copy has.
//
// Rules and writes go on while their nodes are split from the catalog, by the settings that those nodes have. So a change
// on which a promise rests must not be reported as done before it has reached them.
func (c *Catalog) Bind(ctx context.Context, partitions []model.Partition) error {
	if c.Versions().Current < release.BindingSettings || len(partitions) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	b := binding{replicas: map[model.Partition][]rpc.NodeID{}, led: map[rpc.NodeID][]model.Partition{}}
	held := map[rpc.NodeID][]model.Partition{}
	for _, p := range partitions {
		b.replicas[p] = c.Replicas(p)
		for _, node := range b.replicas[p] {
			held[node] = append(held[node], p)
		}
	}
	version := c.Version()
	var askers sync.WaitGroup
	for node, own := range held {
		askers.Go(func() {
			for ok := true; ok; ok = clock.Sleep(ctx, bindAgainAfter) {
				led, err := rpc.CallJSON[[]model.Partition](ctx, c.cfg.Network, node, rpc.Control, methodBind, bindRequest{version, own})
				if err == nil && b.confirm(node, led) {
					cancel()
				}
			}
		})
	}
	askers.Wait()
	if len(b.replicas) > 0 {
		return ErrNotBinding
	}
	return nil
}

// A binding collects the answers to one call of Bind.
type binding struct {
	mu sync.Mutex
	// replicas has the partitions that are not bound yet, and led the nodes that have confirmed.
	replicas map[model.Partition][]rpc.NodeID
	led      map[rpc.NodeID][]model.Partition
}

// confirm notes an answer, and reports whether all partitions are now bound.
func (b *binding) confirm(node rpc.NodeID, led []model.Partition) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.led[node] = led
	for p, replicas := range b.replicas {
		confirmed, hasLeader := 0, false
		for _, replica := range replicas {
			if led, ok := b.led[replica]; ok {
				confirmed++
				hasLeader = hasLeader || slices.Contains(led, p)
			}
		}
		// While a replica moves, the list has one that does not vote, so half of an even number must do.
		if hasLeader && 2*confirmed >= len(replicas) {
			delete(b.replicas, p)
		}
	}
	return len(b.replicas) == 0
}
