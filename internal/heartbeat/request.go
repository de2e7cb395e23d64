package heartbeat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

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
// Accepted, Refused, Failed, Abandoned, Rejected or Superseded; only the first such call counts. The zero
// Request does nothing, as befits a backfill.
type Request struct {
	sender *Sender
	active *activeRequest
	began  int64
}

// Begin reports a write as soon as its headers have been read. From then until
// it ends, no watermark passes its points.
func (s *Sender) Begin(t *tenant.Tenant, sender string) Request {
	return s.begin(&activeRequest{terms: watermark.TermsOf(t), partitions: t.Layout.Partitions(), seed: t.Region.Seed, sender: sender})
}

// BeginUnidentified is Begin for a tenant whose settings and partitions have yet to be found out.
// Identify must come before anything but the request's end.
func (s *Sender) BeginUnidentified(tenantID, sender string) Request {
	return s.begin(&activeRequest{terms: watermark.Terms{Tenant: tenantID, Horizon: s.cfg.Template().RetryHorizon().Milliseconds()}, sender: sender})
}

func (s *Sender) begin(f *activeRequest) Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.began = s.now()
	f.arrived = min(f.began, s.lastSent+min(second, f.terms.Lateness/2))
	f.upload.Key = uint64(f.began)
	s.tracker.active[f] = struct{}{}
	return Request{s, f, f.began}
}

// Headers gives what helps to recognise the request's sender and its retry: the tag of its
// address, and the length that it promises. Either is zero or less if it is not known.
func (r Request) Headers(address model.SenderTag, length int64) {
	if r.sender == nil {
		return
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.identity.Address = address
	if length <= 0 {
		return
	}
	r.active.upload = watermark.Upload{Key: hostKey(r.active.sender), Length: length}
}

// Received gives the start of the body, as PrefixOf cuts it. If the rest did not arrive, and these bytes
// could just as well be another sender's, ambiguous must be set. Then no stored request passes for the retry.
func (r Request) Received(prefix []byte, ambiguous bool) {
	if r.sender == nil || len(prefix) == 0 {
		return
	}
	hash := xxh3.HashSeed(prefix, xxh3.HashStringSeed(r.active.terms.Tenant, uint64(r.active.upload.Length)))
	if ambiguous {
		hash = ^hash
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.upload.Prefix = hash
}

// HeldBack reports that the intake has kept the request waiting, because its tenant sends far more than usual. If that was
// for long, the request counts as throttled.
func (r Request) HeldBack(long bool) {
	if r.sender == nil {
		return
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.heldBack, r.active.throttled = true, long
}

// Undated reports, before Covers, that the intake has given points its own time. The request is then no witness to that time.
func (r Request) Undated() {
	if r.sender == nil {
		return
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.undated = true
}

// Vouches gives the newest timestamp among those points of a request that can be stored, when others cannot. Otherwise a sender
// that has one bad point in each request would never be a witness to the time.
func (r Request) Vouches(newest int64) {
	s := r.sender
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !r.active.undated && abs(newest-s.now()) <= senderTolerance {
		s.time.vote(newest, s.mono())
	}
}

// Again watches a request that has been reported as refused once more, for as long as its answer is held back.
func (r Request) Again() {
	if r.sender == nil {
		return
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.sender.tracker.active[r.active] = struct{}{}
}

// Identify gives an unidentified request its tenant.
func (r Request) Identify(t *tenant.Tenant) {
	if r.sender == nil {
		return
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.terms, r.active.partitions = watermark.TermsOf(t), t.Layout.Partitions()
	r.active.seed = t.Region.Seed
}

// Covers gives the request's valid series, with their labels, and the range of their timestamps.
func (r Request) Covers(batch []model.Series, oldest, newest int64) {
	if r.sender == nil || oldest > newest {
		return
	}
	s, f := r.sender, r.active
	var first, last []watermark.Stream
	var firstSeries, lastSeries model.SeriesID
	hasher := model.NewHasher(cmp.Or(f.seed, s.cfg.Seed), f.terms.Tenant)
	if lateness := f.terms.Lateness; r.began-oldest > lateness/2 {
		stream, labels := streamOf(batch, newest-lateness, newest)
		last = []watermark.Stream{{ID: stream, Age: r.began - newest}}
		lastSeries = hasher.ID(labels)
		first = last
		if oldest < newest-lateness {
			// The same series may be at both ends, and each end has an age of its own.
			stream, labels = streamOf(batch, oldest, oldest+lateness)
			firstSeries = hasher.ID(labels)
			first = []watermark.Stream{{ID: ^stream, Age: r.began - oldest}}
		}
	}
	key := firstPointKey(f.terms.Tenant, batch)
	identity, firstTarget := withTargets(f.identity, batch, hasher)
	host := firstHost(batch)
	source, machine := s.senderOf(f, batch, identity, firstTarget)
	s.mu.Lock()
	defer s.mu.Unlock()
	f.source = source
	f.identity, f.firstTarget, f.host, f.machine = identity, firstTarget, host, machine
	f.upload.Key = key
	if f.upload.Length == 0 {
		f.upload.Key = 0 // Nothing would show that a retry is whole.
	}
	f.covered, f.coveredAt = true, s.now()
	f.oldest = oldest
	f.newest = newest
	f.first, f.last = first, last
	f.firstSeries, f.lastSeries = firstSeries, lastSeries
	if !f.undated {
		s.time.vote(newest, s.mono())
		s.cfg.Time.noteTaken(newest)
	}
}

// withTargets adds a request's targets to an identity. It goes by the first and the last series, since it runs for every request.
func withTargets(id watermark.Identity, batch []model.Series, hasher model.Hasher) (_ watermark.Identity, first uint16) {
	if len(batch) == 0 {
		return id, 0
	}
	target := hasher.ID(batch[0].Labels).TargetHash()
	if hasher.ID(batch[len(batch)-1].Labels).TargetHash() != target {
		return watermark.Identity{Address: id.Address, Targets: watermark.SeveralTargets}, target
	}
	return watermark.Identity{Address: id.Address, Targets: watermark.OneTarget, Target: target}, target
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
	if r.sender == nil {
		return nil
	}
	for {
		changed, missing, err := r.sender.awaited(r.active.partitions)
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
func (s *Sender) awaited(partitions []model.Partition) (changed <-chan struct{}, missing model.Partition, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.goodbye != 0 {
		return nil, 0, errLeaving
	}
	i := slices.IndexFunc(partitions, func(p model.Partition) bool { return !s.waitedFor[p] })
	switch {
	case s.skew == 0 && s.heard && s.unanswered > unheardTimeout/second:
		// No partition could be told that the request is waiting here, so it must not wait.
		return nil, 0, errCutOff
	case s.skew != 0:
		return nil, 0, s.outvoted()
	case i < 0:
		return nil, 0, nil
	}
	return s.changed, partitions[i], nil
}

// Accepted reports that every point was acknowledged, and the sender is being told so.
func (r Request) Accepted() {
	r.end(func(tr *tracker, now int64) {
		tr.accept(r.active, now)
		if r.active.covered && r.active.upload.Key != 0 {
			tr.retries.accept(watermark.Retry{Upload: r.active.upload, Identity: r.active.identity}, now)
		}
	})
}

// Superseded reports that the same write is now watched by another Request, since its tenant has been resharded.
func (r Request) Superseded() {
	r.end(func(tr *tracker, now int64) { tr.accept(r.active, now) })
}

// LeavesOut names the new series of the request that a limit refused, when all its others were stored. Call it before Refused.
func (r Request) LeavesOut(newSeries watermark.Patterns) {
	if r.sender == nil {
		return
	}
	r.sender.mu.Lock()
	defer r.sender.mu.Unlock()
	r.active.newSeries = newSeries
}

// Refused reports that the request got a 503, and will be sent again.
func (r Request) Refused(reason, detail string) {
	r.end(func(tr *tracker, now int64) {
		if len(r.active.newSeries) > 0 || r.spannedPause(now) {
			tr.fail(r.active, reason, detail, now)
		} else {
			tr.refuse(r.active, reason, detail, now)
		}
	})
}

// Failed is Refused for a reason that lies in this very request, and so says nothing of the tenant's other senders.
func (r Request) Failed(reason, detail string) {
	r.end(func(tr *tracker, now int64) { tr.fail(r.active, reason, detail, now) })
}

// Abandoned reports that the sender went away before it had an answer. That is the sender's own
// failure, unless the intake had the whole request and kept it waiting.
func (r Request) Abandoned(reason, detail string) {
	r.end(func(tr *tracker, now int64) {
		if f := r.active; f.covered && now-f.coveredAt > slowAnswer && !r.spannedPause(now) {
			tr.refuse(f, reason, detail, now)
		} else {
			tr.fail(f, reason, detail, now)
		}
	})
}

// spannedPause reports whether the intake stood still while it had the request. The partitions have recorded that
// as a loss, which covers every other sender, so the request's failure need hold only at its own points.
func (r Request) spannedPause(now int64) bool {
	return r.active.arrived < r.sender.woke || r.sender.wasPaused(now)
}

// Rejected reports a 4xx. The request will not come again, but if it had valid
// points, more of their backlog may.
func (r Request) Rejected() { r.Accepted() }

// AnswerLost reports, after Accepted or Rejected, that the sender has not got its answer. For the sender the request
// has failed, so it is awaited like any that has.
func (r Request) AnswerLost() {
	s, f := r.sender, r.active
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tracker.retries.forget(f.upload)
	s.tracker.fail(f, "unavailable", "the answer to its write did not reach the sender", s.now())
}

func (r Request) end(outcome func(t *tracker, now int64)) {
	s := r.sender
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.tracker.active[r.active]; ok {
		delete(s.tracker.active, r.active)
		outcome(s.tracker, s.now())
		s.tracker.most.noteEnd(r.active.terms.Tenant)
		s.hear(r.active, s.now())
	}
}
