package reads

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
)

const (
	tenant = "reads"
	// Recent points are written in slices of time, so that a store files them much as it would have live.
	sliceSpan        = 5 * minute
	valuesPerRequest = 40_000
)

// A sender is one Prometheus server.
type sender struct {
	view
	replica string // the value of __replica__, if it sends that label
}

// loadHistory writes all that lies before the recent points.
func (c *cluster) loadHistory(ctx context.Context, url string, senders []sender) error {
	return c.load(ctx, url, senders, c.end-historySpan, c.end-recentSpan, day)
}

// loadRecent goes on for a minute after the queries' end, as a live cluster has by the time that a rule is evaluated.
func (c *cluster) loadRecent(ctx context.Context, url string, senders []sender) error {
	return c.load(ctx, url, senders, c.end-recentSpan, c.end+minute, sliceSpan)
}

func (c *cluster) load(ctx context.Context, url string, senders []sender, from, until, slice int64) error {
	client := agents.NewClient(agents.ClientConfig{URLs: agents.WriteURLs([]string{url})})
	defer client.Close()
	for ; from < until; from += slice {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(min(32, 4*runtime.GOMAXPROCS(0)))
		for some := range slices.Chunk(c.series(), 2000) {
			for _, s := range senders {
				group.Go(func() error { return s.send(ctx, client, some, from, min(from+slice, until)) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s sender) send(ctx context.Context, client *agents.Client, all []*series, from, until int64) error {
	var (
		request prompb.WriteRequest
		points  []point
		values  int
	)
	for i, one := range all {
		if points = one.appendPoints(points[:0], s.view, from, until); len(points) > 0 {
			request.Timeseries = append(request.Timeseries, s.encode(one, points))
			values += len(points)
			if one.histogram != nil {
				values += 10 * len(points)
			}
		}
		if values >= valuesPerRequest || values > 0 && i == len(all)-1 {
			if err := post(ctx, client, &request); err != nil {
				return err
			}
			request.Timeseries, values = request.Timeseries[:0], 0
		}
	}
	return nil
}

func (s sender) encode(one *series, points []point) prompb.TimeSeries {
	ts := prompb.TimeSeries{
		Labels:  prompb.FromLabels(one.labels, make([]prompb.Label, 0, one.labels.Len()+1)),
		Samples: make([]prompb.Sample, 0, len(points)),
	}
	if s.replica != "" {
		ts.Labels = slices.Insert(ts.Labels, 1, prompb.Label{Name: "__replica__", Value: s.replica})
	}
	for _, p := range points {
		if p.h != nil {
			ts.Histograms = append(ts.Histograms, prompb.FromIntHistogram(p.t, p.h))
		} else {
			ts.Samples = append(ts.Samples, prompb.Sample{Timestamp: p.t, Value: p.f})
		}
	}
	return ts
}

// post repeats a write for as long as it is refused for the time being.
func post(ctx context.Context, client *agents.Client, request *prompb.WriteRequest) error {
	raw, err := request.Marshal()
	if err != nil {
		return err
	}
	r := agents.Request{Tenant: &fleet.Tenant{ID: tenant}, Body: s2.EncodeSnappy(nil, raw), Agent: "reads", Backfill: true, Timeout: time.Minute}
	for began := time.Now(); ; {
		reply := client.Post(ctx, 0, r)
		if reply.Acknowledged() {
			return nil
		}
		if final := reply.Status/100 == 4 && reply.Status != 429; final || time.Since(began) > 3*time.Minute || !agents.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("a write got status %d: %s", reply.Status, reply.Message)
		}
	}
}
