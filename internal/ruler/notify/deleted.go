package notify

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// clockAllowance is how long ago a deleted tenant's alerts are said to have ended, unless they began later. An Alertmanager whose
// clock has yet to reach that time takes them for firing, and keeps the later end that it has.
// Nothing repeats these resolutions.
const clockAllowance = time.Minute

// ResolveAll tells a deleted tenant's destinations that its pages have ended, and tries until ctx ends.
// No Dispatcher can do that, because the pages have left the rule state.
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
			alerts[i].EndsAt = max(now-clockAllowance.Milliseconds(), alerts[i].StartsAt+1)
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
