package notify

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// ResolveAll tells a deleted tenant's destinations that its pages have ended, and tries until ctx ends.
// No Dispatcher can do that, because the pages leave the rule state.
func (c *Client) ResolveAll(ctx context.Context, tenant string, pages []*rulestate.Page) error {
	now := c.cfg.Clock.Now().UnixMilli()
	var all errgroup.Group
	for _, destination := range c.Destinations(tenant) {
		var unresolved []*rulestate.Page
		for _, page := range pages {
			// A page without a delivery may have been taken all the same.
			if delivery, _ := page.Delivery(c.destinationID(destination)); !delivery.Resolved {
				unresolved = append(unresolved, page)
			}
		}
		all.Go(func() error { return c.resolveAt(ctx, destination, tenant, unresolved, now) })
	}
	return all.Wait()
}

func (c *Client) resolveAt(ctx context.Context, destination, tenant string, pages []*rulestate.Page, now int64) error {
	var finder refusalFinder
	for queue := batchesOf(notificationsOf(pages, asResolved)); len(queue) > 0; {
		batch := queue[0]
		queue = queue[1:]
		alerts := make([]Alert, len(batch))
		for i, n := range batch {
			alerts[i] = n.alert("")
			alerts[i].StartsAt = min(n.StartsAt, now-1)
			// An Alertmanager merges any later end with the alert that it has, and keeps that firing for hours if its clock has yet
			// to reach the end. This one replaces the alert. Nothing repeats these resolutions.
			alerts[i].EndsAt = alerts[i].StartsAt
		}
		err := c.Post(ctx, destination, tenant, alerts)
		switch parts := smaller(batch); {
		case err == nil:
		case len(parts) > 0 && finder.isRefused(ctx, c, route{tenant, destination}, err):
			queue = append(parts, queue...)
		case clock.Sleep(ctx, minBackoff):
			queue = append(queue, batch)
		default:
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}
