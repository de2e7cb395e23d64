package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

const (
	seriesPerPod      = 20
	scrapesPerRequest = 4000
	podsPerRequest    = 200
)

// writeUntil writes both tenants' points from the end of the history up to a time.
func (p *past) writeUntil(ctx context.Context, until int64) error {
	// The nodes must have read their clock's file, or the points would be from the future.
	agents.Sleep(ctx, 30*time.Millisecond)
	var points atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.fillers)
	slots := fleet.Slots(longMetric)
	scrapesPerHost := int((until-p.ended)/p.counters.Hosts[0].Interval) + 1
	for hosts := range slices.Chunk(p.counters.Hosts, max(1, scrapesPerRequest/scrapesPerHost)) {
		group.Go(func() error {
			var scrapes []fleet.Scrape
			for _, h := range hosts {
				scrapes = slices.AppendSeq(scrapes, h.Scrapes(p.ended, until))
			}
			points.Add(int64(len(scrapes) * len(slots)))
			return p.post(ctx, p.counters, p.client.Encode(scrapes, slots))
		})
	}
	for first, end := p.podsBefore(p.ended), p.podsBefore(until); first < end; first += podsPerRequest {
		group.Go(func() error { return p.post(ctx, p.pods, p.encodePods(first, min(first+podsPerRequest, end))) })
	}
	err := group.Wait()
	p.ended = until
	p.written += points.Load()
	return err
}

// podInterval is the time between one pod's only report and the next's, in milliseconds.
func (p *past) podInterval() int64 {
	return p.history.Milliseconds() / int64(max(1, p.deadSeries/seriesPerPod))
}

// podsBefore counts the pods that have reported before a time.
func (p *past) podsBefore(t int64) int64 {
	return max(0, t-p.began+p.podInterval()-1) / p.podInterval()
}

func podName(n int64) string { return fmt.Sprintf("pod-%08d", n) }

func (p *past) encodePods(first, end int64) []byte {
	encoder := agents.NewEncoder()
	for n := first; n < end; n++ {
		for metric := range seriesPerPod {
			encoder.AddPoint([]labels.Label{
				{Name: "__name__", Value: "container_metric_" + strconv.Itoa(metric)},
				{Name: "namespace", Value: "namespace-" + strconv.FormatInt(n%40, 10)},
				{Name: "pod", Value: podName(n)},
			}, p.began+n*p.podInterval(), 1)
		}
	}
	return encoder.Finish()
}

// post repeats a write until it is acknowledged, since a leap of the clock can make any node refuse one.
func (p *past) post(ctx context.Context, t *fleet.Tenant, body []byte) error {
	request := agents.Request{Tenant: t, Body: body, Agent: "history", Backfill: true, Timeout: time.Minute}
	for began := time.Now(); ; {
		reply := p.client.Post(ctx, agents.Balanced, request)
		if reply.Acknowledged() {
			return nil
		}
		if time.Since(began) > 2*time.Minute || !agents.Sleep(ctx, 50*time.Millisecond) {
			return fmt.Errorf("write of %s: status %d: %s", t.ID, reply.Status, reply.Message)
		}
	}
}
