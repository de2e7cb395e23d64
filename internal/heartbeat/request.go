package heartbeat

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

var (
	errLeaving = errors.New("this intake is shutting down; send to another")
	errCutOff  = errors.New("no partition with a majority has heard this intake for seconds; send to another")
)

// A Request is one write, from its headers to its answer. It must end with
// Accepted, Refused, Abandoned, Rejected or Superseded; only the first such call counts. The zero
// Request does nothing, as befits a backfill.
type Request struct {
	beacon *Sender
	flight *flight
	began  int64
}

// Begin reports a write as soon as its headers have been read. From then until
// it ends, no watermark passes its points.
func (b *Sender) Begin(t *tenant.Tenant, sender string) Request {
	return b.begin(&flight{terms: watermark.TermsOf(t), partitions: t.Layout.Partitions(), sender: sender})
}

// BeginStranger is Begin for a tenant whose settings and partitions have yet to be found out.
// Identify must come before anything but the request's end.
func (b *Sender) BeginStranger(tenantID, sender string) Request {
	return b.begin(&flight{terms: watermark.Terms{Tenant: tenantID, Horizon: b.cfg.Template().RetryHorizon().Milliseconds()}, sender: sender})
}

func (b *Sender) begin(f *flight) Request {
	b.mu.Lock()
	defer b.mu.Unlock()
	f.began = b.now()
	f.arrived = min(f.began, b.vouched+min(second, f.terms.Lateness/2))
	f.upload.Key = uint64(f.began)
	b.book.flights[f] = struct{}{}
	return Request{b, f, f.began}
}

// Announces gives the length that the request's headers promise, if they do. It helps to recognise a retry.
func (r Request) Announces(length int64) {
	if r.beacon == nil || length <= 0 {
		return
	}
	r.beacon.mu.Lock()
	defer r.beacon.mu.Unlock()
	// A retry comes from the same host, but another port.
	host := r.flight.sender
	if withoutPort, _, err := net.SplitHostPort(host); err == nil {
		host = withoutPort
	}
	r.flight.upload = watermark.Upload{Key: xxh3.HashStringSeed(host, uint64(length)), Length: length}
}

// Again watches a request that has been reported as refused once more, for as long as its answer is held back.
func (r Request) Again() {
	if r.beacon == nil {
		return
	}
	r.beacon.mu.Lock()
	defer r.beacon.mu.Unlock()
	r.beacon.book.flights[r.flight] = struct{}{}
}

// Identify gives a stranger's request its tenant.
func (r Request) Identify(t *tenant.Tenant) {
	if r.beacon == nil {
		return
	}
	r.beacon.mu.Lock()
	defer r.beacon.mu.Unlock()
	r.flight.terms, r.flight.partitions = watermark.TermsOf(t), t.Layout.Partitions()
}

// Covers gives the request's valid series, with their labels, and the range of their timestamps.
func (r Request) Covers(batch []model.Series, oldest, newest int64) {
	if r.beacon == nil || oldest > newest {
		return
	}
	b, f := r.beacon, r.flight
	var first, last []watermark.Stream
	var witness model.SeriesID
	if lateness := f.terms.Lateness; r.began-oldest > lateness/2 {
		stream, labels := streamOf(batch, newest-lateness, newest)
		last = []watermark.Stream{{ID: stream, Age: r.began - newest}}
		witness = model.NewHasher(b.cfg.Seed, f.terms.Tenant).ID(labels)
		first = last
		if oldest < newest-lateness {
			// The same series may be at both ends, and each end has an age of its own.
			stream, _ = streamOf(batch, oldest, oldest+lateness)
			first = []watermark.Stream{{ID: ^stream, Age: r.began - oldest}}
		}
	}
	key := firstPointKey(f.terms.Tenant, batch)
	b.mu.Lock()
	defer b.mu.Unlock()
	f.upload.Key = key
	if f.upload.Length == 0 {
		f.upload.Key = 0 // Nothing would show that a retry is whole.
	}
	f.covered, f.coveredAt = true, b.now()
	f.oldest = oldest
	f.newest = newest
	f.first, f.last = first, last
	f.witness = witness
	b.time.witness(newest, b.mono())
}

// streamOf returns the least hash of the series that have a point between two times, and that series.
// It knows a sender again through any balancer, and mostly when its batches are cut differently.
func streamOf(batch []model.Series, from, to int64) (stream uint32, labels model.Labels) {
	least := uint64(math.MaxUint64)
	for i := range batch {
		if s := &batch[i]; s.HasPointIn(from, to) {
			if hash := xxh3.Hash(s.Labels); hash < least {
				least, labels = hash, s.Labels
			}
		}
	}
	return uint32(least), labels
}

// Await returns nil once all the tenant's partitions wait for this intake's
// heartbeats. Until then its holds protect nothing, so no point may be written.
func (r Request) Await(ctx context.Context) error {
	if r.beacon == nil {
		return nil
	}
	for {
		changed, missing, err := r.beacon.awaited(r.flight.partitions)
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("partition %d has not recorded this intake's heartbeats: %w", missing, context.Cause(ctx))
		}
	}
}

// awaited returns a channel if the answer is "not yet".
func (b *Sender) awaited(partitions []model.Partition) (changed <-chan struct{}, missing model.Partition, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.goodbye != 0 {
		return nil, 0, errLeaving
	}
	i := slices.IndexFunc(partitions, func(p model.Partition) bool { return !b.waitedFor[p] })
	switch {
	case b.skew == 0 && b.heard && b.unanswered > unheard/second:
		// No partition could be told that the request is waiting here, so it must not wait.
		return nil, 0, errCutOff
	case i < 0:
		return nil, 0, nil
	case b.skew != 0:
		return nil, 0, fmt.Errorf("this intake is out of service: its clock is off by %s; set it right", (time.Duration(b.skew) * time.Millisecond).Round(time.Second))
	}
	return b.changed, partitions[i], nil
}

// Accepted reports that every point was acknowledged, and the sender is being told so.
func (r Request) Accepted() {
	r.end(func(b *book, now int64) {
		b.accept(r.flight, now)
		if r.flight.covered && r.flight.upload.Key != 0 {
			b.retries.accept(r.flight.upload, now)
		}
	})
}

// Superseded reports that the same write is now watched by another Request, since its tenant has been widened.
func (r Request) Superseded() {
	r.end(func(b *book, now int64) { b.accept(r.flight, now) })
}

// LeavesOut names the new series of the request that a limit refused, when all its others were stored. Call it before Refused.
func (r Request) LeavesOut(newSeries watermark.Patterns) {
	if r.beacon == nil {
		return
	}
	r.beacon.mu.Lock()
	defer r.beacon.mu.Unlock()
	r.flight.newSeries = newSeries
}

// Refused reports that the request got a 503, and will be sent again.
func (r Request) Refused(reason, detail string) {
	r.end(func(b *book, now int64) {
		if len(r.flight.newSeries) > 0 || r.spannedPause(now) {
			b.fail(r.flight, reason, detail, now)
		} else {
			b.refuse(r.flight, reason, detail, now)
		}
	})
}

// Abandoned reports that the sender went away before it had an answer. That is the sender's own
// failure, unless the intake had the whole request and kept it waiting.
func (r Request) Abandoned(reason, detail string) {
	r.end(func(b *book, now int64) {
		if f := r.flight; f.covered && now-f.coveredAt > slowAnswer && !r.spannedPause(now) {
			b.refuse(f, reason, detail, now)
		} else {
			b.fail(f, reason, detail, now)
		}
	})
}

// spannedPause reports whether the intake stood still while it had the request. The partitions have recorded that
// as a loss, which covers every other sender, so the request's failure need hold only at its own points.
func (r Request) spannedPause(now int64) bool {
	return r.flight.arrived < r.beacon.woke || r.beacon.asleep(now)
}

// Rejected reports a 4xx. The request will not come again, but if it had valid
// points, more of their backlog may.
func (r Request) Rejected() { r.Accepted() }

func (r Request) end(outcome func(b *book, now int64)) {
	b := r.beacon
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, ok := b.book.flights[r.flight]; ok {
		delete(b.book.flights, r.flight)
		outcome(b.book, b.now())
	}
}
