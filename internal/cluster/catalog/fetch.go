package catalog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rpc"
)

// The first try to get a whole catalog has leastPatience. The longest is enough for the largest catalog at 3 Mbit/s.
const leastPatience, mostDoublings = 30 * time.Second, 7

// Patience is the deadline of calls that bring a whole catalog. No fixed one would do: a short one shuts out a node with a slow
// link for good, and a long one leaves it waiting for a peer that hangs. So it doubles whenever it has run out.
// The zero value is ready for use.
type Patience struct{ doublings atomic.Int32 }

// Try runs a call within the deadline.
func (p *Patience) Try(ctx context.Context, call func(context.Context) error) error {
	doublings := p.doublings.Load()
	bounded, cancel := context.WithTimeout(ctx, leastPatience<<doublings)
	defer cancel()
	err := call(bounded)
	if err != nil && bounded.Err() != nil && ctx.Err() == nil {
		p.doublings.Store(min(doublings+1, mostDoublings))
	}
	return err
}

// fetchSnapshot replaces this copy by another node's whole catalog, if that is newer. It fetches one at a time, and none if
// the copy has reached the wanted version meanwhile. A fetch from the catalog's replicas outlasts its caller, which seldom has time
// for a large one. One from another copy is only for the call that needs it.
func (c *Catalog) fetchSnapshot(ctx context.Context, from rpc.NodeID, method rpc.Method, wanted uint64) error {
	if c.Version() >= wanted {
		return nil
	}
	select {
	case c.fetching <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	fetchCtx := ctx
	if method == methodSnapshot {
		fetchCtx = context.WithoutCancel(ctx)
	}
	outcome := make(chan error, 1)
	go func() {
		defer func() { <-c.fetching }()
		if c.Version() >= wanted {
			outcome <- nil
			return
		}
		outcome <- c.patience.Try(fetchCtx, func(ctx context.Context) error { return c.fetch(ctx, from, method) })
	}()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fetch gives up a node that falls silent, so that another can be asked.
func (c *Catalog) fetch(ctx context.Context, from rpc.NodeID, method rpc.Method) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for clock.Poll(ctx, time.Second) && c.cfg.Network.Reachable(from) {
		}
	}()
	data, err := c.cfg.Network.Call(ctx, from, rpc.Bulk, method, nil)
	if err != nil {
		return err
	}
	s, err := decodeState(data)
	if err == nil {
		c.replace(s)
		c.patience.doublings.Store(0)
	}
	return err
}
