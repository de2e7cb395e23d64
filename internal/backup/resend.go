package backup

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/model/timeseries"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// requestBytes is the size at which a request is sent, before compression.
const requestBytes = 2 << 20

// A sender builds remote write requests.
type sender struct {
	to client.Cluster
	// retention is the tenant's in that cluster.
	retention time.Duration
	// oldest leaves out points that would expire on their way, and be refused.
	oldest int64
	// expired is the time before which the source no longer served points, so that nobody will miss them.
	expired      int64
	sent, tooOld int64
	// refusal is the first reason for which points were left out, other than their age.
	refusal error

	request timeseries.List
}

// resend sends a tenant's points, as of some time, as backfill. Unless there is an outage, it sends all that it can before it fails.
func (r *restore) resend(ctx context.Context, each eachSeries, t *tenant.Tenant, asOf time.Time) error {
	s := sender{to: r.to.As(t.ID), retention: r.retentions[t.ID], expired: asOf.Add(-t.Settings.Retention()).UnixMilli()}
	s.moveOldest()
	err := each(func(ls model.Labels, samples *shard.Samples) error { return s.add(ctx, ls, samples) })
	if !isOutage(err) {
		err = errors.Join(err, s.flush(ctx), s.refusal)
	}
	r.note(func() {
		r.done.Points += s.sent
		if s.tooOld > 0 {
			r.tooOld[t.ID] += s.tooOld
		}
	})
	return err
}

func (s *sender) add(ctx context.Context, l model.Labels, samples *shard.Samples) error {
	s.request.Begin(l)
	for i, t := range samples.T {
		if !s.retains(t) {
			continue
		}
		s.request.AddFloat(t, samples.V[i])
		if err := s.countPoint(ctx); err != nil {
			return err
		}
	}
	var h histogram.FloatHistogram
	for _, stored := range samples.Histograms {
		if !s.retains(stored.T) {
			continue
		}
		if tally.Is(stored.Data) {
			s.request.AddTally(stored.T, stored.Data)
		} else if err := model.DecodeHistogram(stored.Data, &h); err == nil {
			s.request.AddHistogram(stored.T, &h)
		} else {
			s.refusal = cmp.Or(s.refusal, err)
			continue
		}
		if err := s.countPoint(ctx); err != nil {
			return err
		}
	}
	return nil
}

// retains reports whether the cluster would keep a point, and counts it if not.
func (s *sender) retains(t int64) bool {
	if s.expired <= t && t < s.oldest {
		s.tooOld++
	}
	return t >= s.oldest
}

// countPoint follows the adding of a point, and sends the request if that has filled it.
func (s *sender) countPoint(ctx context.Context) error {
	s.sent++
	if s.request.Size() < requestBytes {
		return nil
	}
	return s.flush(ctx)
}

// flush fails only for an outage. A cluster that refuses some of a request's points stores the others.
func (s *sender) flush(ctx context.Context) error {
	defer s.moveOldest()
	request := s.request.Take()
	if len(request) == 0 {
		return nil
	}
	err := sendVerbatim(ctx, s.to, http.MethodPost, "/api/v1/write", snappy.Encode(nil, request),
		"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	if isOutage(err) {
		return err
	}
	s.refusal = cmp.Or(s.refusal, err)
	return nil
}

func (s *sender) moveOldest() {
	s.oldest = time.Now().Add(min(retryTimeout, s.retention/10) - s.retention).UnixMilli()
}
