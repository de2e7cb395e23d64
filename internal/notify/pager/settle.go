package pager

import (
	"context"
	"sync"
)

// Settle is for a node that is about to stop. It lets no more notifications begin, and returns once those under way are
// recorded, or ctx has ended. The next leader would otherwise send them again.
//
// It does not wait for a notification that has failed before, since a receiver that hangs would then hold up every stop.
func (s *Service) Settle(ctx context.Context) {
	s.gate.mu.Lock()
	s.gate.closed = true
	s.gate.mu.Unlock()
	settled := make(chan struct{})
	go func() {
		s.gate.awaited.Wait()
		close(settled)
	}()
	select {
	case <-settled:
	case <-ctx.Done():
	}
}

// A gate lets attempts begin until the node stops.
type gate struct {
	mu      sync.Mutex
	closed  bool
	awaited sync.WaitGroup
	// underWay counts the awaited attempts of each tenant that has any.
	underWay map[string]int
}

// enter reports whether an attempt may begin. If so, end must be called when it is over.
func (g *gate) enter(tenant string, awaited bool) (end func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed || !awaited {
		return func() {}, !g.closed
	}
	g.awaited.Add(1)
	g.underWay[tenant]++
	return func() { g.leave(tenant) }, true
}

func (g *gate) leave(tenant string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.underWay[tenant]--; g.underWay[tenant] == 0 {
		delete(g.underWay, tenant)
	}
	g.awaited.Done()
}
