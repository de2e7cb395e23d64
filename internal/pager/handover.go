package pager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A leadership also moves while its old leader is well, as when a node returns from a restart. The old leader then finishes the
// notifications that it has under way, and records them. So a new leader asks the other replicas, and starts the pager
// of a tenant only once none of them says that it is still notifying. One that does not answer is not waited for.

const (
	methodUnderWay rpc.Method = "pager.under_way"
	// handover is how long a new leader lets the old one record its notifications in any case.
	handover = time.Second
	// longestHandover is more than an attempt may take. It bounds the wait for a node that cannot record its outcome.
	longestHandover = 20 * time.Second
)

// mayStart reports whether the old leader is done with a tenant's pager, as far as can be known.
func (l *leadership) mayStart(tenant string) bool {
	awaited := l.awaited.Load()
	return awaited != nil && !(*awaited)[tenant] && l.cfg.Clock.Mono()-l.since >= handover
}

// awaitOldLeader keeps l.awaited up to date until no tenant is left in it. Its first question falls within the handover, and so delays nothing.
func (l *leadership) awaitOldLeader(ctx context.Context) {
	defer l.awaited.Store(&map[string]bool{})
	for pause := handover / 2; clock.Sleep(ctx, pause) && l.cfg.Clock.Mono()-l.since < longestHandover; pause = tick {
		awaited := l.notifyingElsewhere(ctx)
		if len(awaited) == 0 {
			return
		}
		l.awaited.Store(&awaited)
	}
}

// notifyingElsewhere returns the partition's tenants for which another replica has a first attempt under way.
func (l *leadership) notifyingElsewhere(ctx context.Context) map[string]bool {
	own := l.replica.Pagers().Tenants()
	if len(own) == 0 || (l.cfg.ClusterVersion != nil && l.cfg.ClusterVersion() < release.PagerHandover) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, handover/2)
	defer cancel()
	nodes := l.cfg.Catalog.Replicas(l.replica.ID())
	answers := make([][]string, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		if node != l.cfg.Network.Self() {
			asking.Go(func() {
				answers[i], _ = rpc.CallJSON[[]string](ctx, l.cfg.Network, node, rpc.Read, methodUnderWay, struct{}{})
			})
		}
	}
	asking.Wait()
	notifying := map[string]bool{}
	for _, tenant := range slices.Concat(answers...) {
		if slices.Contains(own, tenant) {
			notifying[tenant] = true
		}
	}
	return notifying
}

func (s *Service) serveUnderWay(context.Context, rpc.NodeID, struct{}) ([]string, error) {
	s.gate.mu.Lock()
	defer s.gate.mu.Unlock()
	return slices.Collect(maps.Keys(s.gate.underWay)), nil
}
