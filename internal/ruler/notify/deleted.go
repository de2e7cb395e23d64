package notify

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// ResolveAll tells a deleted tenant's destinations that its pages have ended, and tries until ctx ends.
// No Dispatcher can do that, because the pages have left the rule state.
func (c *Client) ResolveAll(ctx context.Context, tenant string, pages []*rulestate.Page) error {
	now := c.cfg.Clock.Now().UnixMilli()
	var all errgroup.Group
	for _, destination := range c.Destinations(tenant) {
		var alerts []Alert
		for _, page := range pages {
			// A page without a delivery may have been taken all the same.
			if delivery, _ := page.Delivery(c.destinationID(destination)); !delivery.Resolved {
				alerts = append(alerts, Alert{Labels: page.Labels, Annotations: page.Annotations, StartsAt: min(page.StartsAt, now-1), EndsAt: now})
			}
		}
		all.Go(func() error {
			for batch := range slices.Chunk(alerts, batchSize) {
				for err := c.Post(ctx, destination, tenant, batch); err != nil; err = c.Post(ctx, destination, tenant, batch) {
					if !clock.Sleep(ctx, minBackoff) {
						return errors.Join(err, ctx.Err())
					}
				}
			}
			return nil
		})
	}
	return all.Wait()
}
