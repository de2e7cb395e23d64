package pager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A leadership also moves while its old leader is well, as when a node returns from a restart. The old leader then finishes the
// notifications that it has under way, and records them. So a new leader asks the other replicas, and starts the pager
// of a tenant only once none of them says that it is still notifying. A node that has handed the leadership over, or has answered
// before, is waited for until it answers or its connection fails. Any other may be down, and is not waited for.

const (
	methodUnderWay rpc.Method = "pager.under_way"
	// handover is how long a new leader lets the old one record its notifications in any case.
	handover = time.Second
	// longestHandover bounds the wait for a node that cannot record its outcome, or whose receiver is slow.
	longestHandover = 20 * time.Second
)

// mayStart reports whether the old leader is done with a tenant's pager, as far as can be known.
func (l *leadership) mayStart(tenant string) bool {
	awaited := l.awaited.Load()
	return awaited != nil && !(*awaited)[tenant] && l.cfg.Clock.Mono()-l.since >= handover
}

// awaitOldLeader keeps l.awaited up to date until no tenant is left in it. Its first question falls within the handover, and so delays nothing.
func (l *leadership) awaitOldLeader(ctx context.Context, handedBy rpc.NodeID) {
	defer l.awaited.Store(&map[string]bool{})
	ctx, cancel := context.WithTimeout(ctx, longestHandover)
	defer cancel()
	if !clock.Sleep(ctx, handover/2) {
		return
	}
	if own := l.replica.Pagers().Tenants(); len(own) > 0 {
		l.followAttempts(ctx, own, l.cfg.Catalog.Replicas(l.replica.ID()), handedBy)
	}
}

// followAttempts asks some nodes until none has a first attempt under way for any of the tenants, or ctx ends.
func (l *leadership) followAttempts(ctx context.Context, tenants []string, nodes []rpc.NodeID, handedBy rpc.NodeID) {
	alive := []rpc.NodeID{handedBy}
	for {
		awaited := map[string]bool{}
		var notifying []rpc.NodeID
		for i, answer := range l.askUnderWay(ctx, nodes, alive) {
			for _, tenant := range answer {
				if slices.Contains(tenants, tenant) {
					awaited[tenant] = true
					notifying = append(notifying, nodes[i])
				}
			}
		}
		l.awaited.Store(&awaited)
		if len(awaited) == 0 || !clock.Sleep(ctx, tick) {
			return
		}
		nodes = slices.Compact(notifying)
		alive = nodes
	}
}

// askUnderWay returns the tenants for which each node has a first attempt under way. The nodes that have just
// shown that they are alive may take their time.
func (s *Service) askUnderWay(ctx context.Context, nodes, alive []rpc.NodeID) [][]string {
	brief, cancel := context.WithTimeout(ctx, handover/2)
	defer cancel()
	answers := make([][]string, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		patience := brief
		if slices.Contains(alive, node) {
			patience = ctx
		}
		if node != s.cfg.Network.Self() {
			asking.Go(func() {
				answers[i], _ = rpc.CallJSON[[]string](patience, s.cfg.Network, node, rpc.Read, methodUnderWay, struct{}{})
			})
		}
	}
	asking.Wait()
	return answers
}

func (s *Service) serveUnderWay(context.Context, rpc.NodeID, struct{}) ([]string, error) {
	s.gate.mu.Lock()
	defer s.gate.mu.Unlock()
	return slices.Collect(maps.Keys(s.gate.underWay)), nil
}
