package backup

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/model/timeseries"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A request is sent once it has requestBytes before compression, or requestSeries. A node needs hundreds of bytes for each
// series, however few its points, and keeps such buffers for a while after the request.
const requestBytes, requestSeries = 2 << 20, 4096

// memoryPatience is well over the time in which restored series with recent points fall idle, and make room for more.
const memoryPatience = time.Hour

// A sender builds remote write requests.
type sender struct {
	to      client.Cluster
	reach   reach
	lost    *client.LostBlocks
	waiting func(reason error)
	// mayPutOff has it fail with errPutOff, and not wait or send a second request.
	mayPutOff bool
	// oldest is the time of the oldest point that the next request may have.
	oldest int64
	// expired is the time before which the source no longer served points, so that nobody will miss them.
	expired int64
	tooOld  int64
	// receipt counts the points that were not too old.
	receipt client.Receipt

	request timeseries.List
}

// resend sends a tenant's points as backfill. Unless there is an outage, it sends all that it can before it fails.
func (r *restore) resend(ctx context.Context, each eachSeries, t *tenant.Tenant, expired int64) error {
	s := sender{to: r.to.As(t.ID), reach: r.reaches[t.ID], lost: &r.lostBlocks, waiting: r.how.Waiting, expired: expired, mayPutOff: r.isFirstRound}
	s.moveOldest()
	err := each(func(ls model.Labels, samples *shard.Samples) error {
		r.noteAnnouncement(t.ID, ls, samples)
		return s.add(ctx, ls, samples)
	})
	isLoaded := false
	if !isOutage(err) && !errors.Is(err, errPutOff) {
		err = errors.Join(err, s.flush(ctx))
		// No restore can replace a value, so one that differs is no reason to keep a recovery open.
		isLoaded = err == nil && s.receipt.LeftOut == s.receipt.Conflicting
		err = errors.Join(err, s.receipt.Shortfall())
	}
	if errors.Is(err, errPutOff) {
		r.note(func() { r.putOff[t.ID] = true })
		return nil
	}
	r.note(func() {
		r.points[t.ID] += s.receipt.Stored
		r.lacksPoints[t.ID] = r.lacksPoints[t.ID] || !isLoaded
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
	if s.request.Size() < requestBytes && s.request.Series() < requestSeries {
		return nil
	} else if s.mayPutOff {
		return errPutOff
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
	try := func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		receipt, err := s.to.Backfill(ctx, request, points, client.Verbatim()...)
		receipt, err = s.lost.PassOver(points, receipt, err)
		s.receipt.Add(receipt)
		if s.mayPutOff && lacksMemory(err) {
			return client.Permanent{Err: errPutOff}
		}
		return err
	}
	var err error
	for began := time.Now(); ; {
		err = outageUnlessRefused("writing points", client.Retry(ctx, retryTimeout, s.waiting, try))
		if !lacksMemory(err) || time.Since(began) > memoryPatience || ctx.Err() != nil {
			break
		}
	}
	if err == nil || isOutage(err) {
		return err
	}
	s.receipt.Add(client.Receipt{LeftOut: points, Reason: err})
	return nil
}

func lacksMemory(err error) bool {
	refusal, ok := errors.AsType[*client.Refusal](err)
	return ok && strings.HasPrefix(refusal.Message, limits.Memory+":")
}

func (s *sender) moveOldest() { s.oldest = s.reach.oldestNow() }
