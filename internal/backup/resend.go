package backup

import (
	"context"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/timeseries"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// requestBytes is the size at which a request is sent, before compression.
const requestBytes = 2 << 20

// A sender builds remote write requests.
type sender struct {
	to     client.Cluster
	tenant *tenant.Tenant
	// oldest leaves out points that would expire on their way, and be refused.
	oldest int64
	sent   int64

	request timeseries.List
}

// resend sends a tenant's points as backfill, and returns how many.
func resend(ctx context.Context, each eachSeries, to client.Cluster, t *tenant.Tenant) (int64, error) {
	s := sender{to: to, tenant: t}
	err := s.flush(ctx)
	if err == nil {
		err = each(func(ls model.Labels, samples *shard.Samples) error { return s.add(ctx, ls, samples) })
	}
	if err == nil {
		err = s.flush(ctx)
	}
	return s.sent, err
}

func (s *sender) add(ctx context.Context, l model.Labels, samples *shard.Samples) (err error) {
	s.request.Begin(l)
	for i := 0; i < len(samples.T) && err == nil; i++ {
		if samples.T[i] >= s.oldest {
			s.request.AddFloat(samples.T[i], samples.V[i])
			err = s.countPoint(ctx)
		}
	}
	var h histogram.FloatHistogram
	for i := 0; i < len(samples.Histograms) && err == nil; i++ {
		stored := samples.Histograms[i]
		err = model.DecodeHistogram(stored.Data, &h)
		if err == nil && stored.T >= s.oldest {
			s.request.AddHistogram(stored.T, &h)
			err = s.countPoint(ctx)
		}
	}
	return err
}

// countPoint follows the adding of a point, and sends the request if that has filled it.
func (s *sender) countPoint(ctx context.Context) error {
	s.sent++
	if s.request.Size() < requestBytes {
		return nil
	}
	return s.flush(ctx)
}

func (s *sender) flush(ctx context.Context) (err error) {
	if request := s.request.Take(); len(request) > 0 {
		body := snappy.Encode(nil, request)
		err = retry(ctx, func() error { return s.to.As(s.tenant.ID).Backfill(ctx, body) })
	}
	retention := s.tenant.Settings.Retention()
	s.oldest = time.Now().Add(min(retryTimeout, retention/10) - retention).UnixMilli()
	return err
}
