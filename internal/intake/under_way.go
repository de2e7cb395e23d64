package intake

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

// methodAwaitWrites is answered once the writes of a tenant that the intake had under way have ended.
const methodAwaitWrites rpc.Method = "intake.await_writes"

// openWrites has, for each tenant, a channel for each request that is under way. That is closed when the request ends.
type openWrites struct {
	mu      sync.Mutex
	tenants map[string]map[chan struct{}]bool
}

func (o *openWrites) begin(tenant string) (end func()) {
	ended := make(chan struct{})
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.tenants[tenant] == nil {
		o.tenants[tenant] = map[chan struct{}]bool{}
	}
	o.tenants[tenant][ended] = true
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		close(ended)
		if delete(o.tenants[tenant], ended); len(o.tenants[tenant]) == 0 {
			delete(o.tenants, tenant)
		}
	}
}

func (o *openWrites) await(ctx context.Context, _ rpc.NodeID, tenant []byte) ([]byte, error) {
	o.mu.Lock()
	open := slices.Collect(maps.Keys(o.tenants[string(tenant)]))
	o.mu.Unlock()
	for _, ended := range open {
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, nil
}

// awaitWrites lets the tenant's writes that any intake has under way get ahead of a deletion. Safety does not rest on it, so errors are ignored.
func (s *Service) awaitWrites(ctx context.Context, tenant string) {
	if s.cfg.Replicas.ClusterVersion() < release.AwaitedWrites {
		return
	}
	var all sync.WaitGroup
	for _, id := range s.cfg.Intakes() {
		ctx, cancel := context.WithCancel(ctx)
		all.Go(func() {
			defer cancel()
			_, _ = s.cfg.Network.Call(ctx, id, rpc.Bulk, methodAwaitWrites, []byte(tenant))
		})
		all.Go(func() { // A silent intake is not waited for.
			defer cancel()
			for s.cfg.Network.SilentFor(id) == 0 && clock.Sleep(ctx, 100*time.Millisecond) {
			}
		})
	}
	all.Wait()
}
