package agents

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/fleet"
)

const (
	backfillScrapes = 400 // in a request: 24,000 points
	backfillDepth   = 60  // points of one series in a request
	backfillHosts   = 100 // in a request, when there are few points for each
	backfillTimeout = 2 * time.Minute
)

// Backfill loads the fleet's points of [from, to) in large requests, parallel at a time.
// Each series gets its points in order. progress is told of every acknowledged request's
// points, from many goroutines. Backfill fails if a request is rejected, or refused for minutes.
func Backfill(ctx context.Context, c *Client, f *fleet.Fleet, from, to int64, parallel int, progress func(points int)) error {
	interval := f.Config.Interval.Milliseconds()
	for from < to {
		end := min(from+backfillDepth*interval, to)
		var batches [][]*fleet.Host
		for _, t := range f.Tenants {
			size := min(backfillHosts, backfillScrapes/int((end-from)/interval+1))
			batches = slices.AppendSeq(batches, slices.Chunk(t.Hosts, size))
		}
		// Tenant by tenant, only one tenant's partitions would work at a time.
		rand.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })

		group, pass := errgroup.WithContext(ctx)
		group.SetLimit(parallel)
		for _, hosts := range batches {
			if pass.Err() != nil {
				break
			}
			group.Go(func() error { return backfillBatch(pass, c, hosts, from, end, progress) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		from = end
	}
	return ctx.Err()
}

func backfillBatch(ctx context.Context, c *Client, hosts []*fleet.Host, from, to int64, progress func(int)) error {
	scrapes := make([]fleet.Scrape, 0, backfillScrapes)
	for _, h := range hosts {
		scrapes = slices.AppendSeq(scrapes, h.Scrapes(from, to))
	}
	if len(scrapes) == 0 {
		return nil
	}
	req := Request{Tenant: hosts[0].Tenant, Body: c.encode(scrapes), Agent: "backfill", Backfill: true, Timeout: time.Minute}
	style := Prometheus()
	began := time.Now()
	for try := 1; ; try++ {
		reply := c.Post(ctx, Balanced, req)
		if reply.Acknowledged() {
			progress(len(scrapes) * fleet.SeriesPerHost)
			return nil
		}
		if reply.Status/100 == 4 || time.Since(began) > backfillTimeout {
			return fmt.Errorf("backfill of %s: status %d: %s", req.Tenant.ID, reply.Status, reply.Message)
		}
		if !Sleep(ctx, style.Wait(try, 0)) {
			return ctx.Err()
		}
	}
}
