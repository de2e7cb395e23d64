package backup

import (
	"context"
	"errors"
	"math"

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
	to    client.Cluster
	reach reach
	// oldest is the time of the oldest point that the next request may have.
	oldest int64
	// expired is the time before which the source no longer served points, so that nobody will miss them.
	expired int64
	tooOld  int64
	// receipt counts the points that were not too old.
	receipt client.Receipt

	request timeseries.List
	// spool, if it is set, gets the requests in place of the cluster.
	spool *spool
}

func (r *restore) newSender(id string, expired int64) *sender {
	s := &sender{to: r.to.As(id), reach: r.reaches[id], expired: expired}
	s.moveOldest()
	return s
}

// resend sends a tenant's points as backfill. Unless there is an outage, it sends all that it can before it fails.
func (r *restore) resend(ctx context.Context, each eachSeries, t *tenant.Tenant, expired int64) error {
	rec := r.records[t.ID]
	if rec != nil && rec.replacements != nil {
		return r.spoolReplacements(ctx, each, t.ID, rec)
	}
	// What is refused of the rules' output may be mended later, so it is counted apart.
	sent, recorded := r.newSender(t.ID, expired), r.newSender(t.ID, expired)
	err := each(func(ls model.Labels, samples *shard.Samples) error {
		if rec.has(ls) {
			rec.addTo(rec.backup, ls, samples, r.Began)
			return recorded.add(ctx, ls, samples)
		}
		return sent.add(ctx, ls, samples)
	})
	if err = r.noteDamage(err); !isOutage(err) {
		err = errors.Join(err, sent.flush(ctx), recorded.flush(ctx))
		err = errors.Join(err, sent.receipt.Shortfall())
	}
	r.note(func() {
		r.done.Points += sent.receipt.Stored + recorded.receipt.Stored
		if tooOld := sent.tooOld + recorded.tooOld; tooOld > 0 {
			r.tooOld[t.ID] += tooOld
		}
		if rec != nil {
			rec.refused.Add(recorded.receipt)
		}
	})
	return err
}

// spoolReplacements is resend for the second reading of a backup.
func (r *restore) spoolReplacements(ctx context.Context, each eachSeries, id string, rec *records) error {
	s := r.newSender(id, math.MinInt64)
	s.spool = rec.replacements
	err := each(func(ls model.Labels, samples *shard.Samples) error {
		if !rec.replaced[metricOf(ls)] {
			return nil
		}
		return s.add(ctx, ls, within(samples, rec.from, math.MaxInt64-1))
	})
	return r.noteDamage(errors.Join(err, s.flush(ctx)))
}

func (s *sender) add(ctx context.Context, l model.Labels, samples *shard.Samples) error {
	s.request.Begin(l)
	for i, t := range samples.T {
		if !s.retains(t) {
			continue
		}
		s.request.AddFloat(t, samples.V[i])
		if err := s.flushIfFull(ctx); err != nil {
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
			s.receipt.Add(client.Receipt{LeftOut: 1, Reason: err})
			continue
		}
		if err := s.flushIfFull(ctx); err != nil {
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

func (s *sender) flushIfFull(ctx context.Context) error {
	if s.request.Size() < requestBytes {
		return nil
	}
	return s.flush(ctx)
}

// flush fails only for an outage. A cluster that refuses some of a request's points stores the others.
func (s *sender) flush(ctx context.Context) error {
	defer s.moveOldest()
	points := s.request.Points()
	if points == 0 {
		return nil
	}
	request := snappy.Encode(nil, s.request.Take())
	if s.spool != nil {
		return s.spool.add(request, points)
	}
	return s.post(ctx, request, points)
}

func (s *sender) post(ctx context.Context, request []byte, points int64) error {
	err := persist(ctx, "writing points", func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		receipt, err := s.to.Backfill(ctx, request, points, verbatim()...)
		s.receipt.Add(receipt)
		return err
	})
	if err == nil || isOutage(err) {
		return err
	}
	s.receipt.Add(client.Receipt{LeftOut: points, Reason: err})
	return nil
}

func (s *sender) moveOldest() { s.oldest = s.reach.oldestNow() }
