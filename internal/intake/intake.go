package intake

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	maxAhead = 10 * time.Minute

	// What a request holds besides its data: a goroutine's stack, its parcels' bookkeeping.
	requestOverhead = 8 << 10
	// The room that a body is given before any of it has come. A slow sender holds no more, whatever it announces.
	firstBytes = 16 << 10
)

// A Request is one write from a sender.
type Request struct {
	Tenant string
	// Sender is its address, for the operator who must find it.
	Sender string
	// Backfill says that the points are history: they hold no watermark, and give way to live ones.
	Backfill bool
	// Seen, unless nil, is called with the request's context once heartbeats need not wait for it, before it waits for anything.
	Seen func(context.Context)

	Body     io.Reader
	Length   int64 // of Body; negative if unknown
	Encoding decode.Encoding
	Decoder  decode.Decoder
}

// Written counts what was stored of a request.
type Written struct {
	Points, Histograms int
	// DroppedExemplars counts those that came with it. None is ever stored.
	DroppedExemplars int
}

// MetadataStore takes the metadata that requests carry, and copies what it keeps.
type MetadataStore interface {
	// Note returns how many were new to it.
	Note(tenant string, all []model.Metadata) int
}

// An Intake takes the writes of senders.
type Intake struct {
	writer    *Writer
	limiter   *limits.Limiter
	guard     *limits.MemoryLimiter
	beacon    *heartbeat.Sender
	glossary  MetadataStore
	clock     clock.Clock
	metrics   *metrics
	requested chan<- struct{}

	arrivals  pools[arrival]
	inflaters pools[decode.Inflater]
	jobs      pools[job]
}

// A request is a Request under way.
type request struct {
	Request
	tenant *tenant.Tenant
	watch  heartbeat.Request
	// newMetadata counts its descriptions that will go into a log. Each is charged as a point.
	newMetadata int
}

// Accept stores a request's valid points. With a nil error they are all there,
// and all acknowledged. With an *limits.Refusal that is not Final the sender must
// send everything again. Any other error says that the request, or the part that
// Written leaves out, will never be accepted.
func (in *Intake) Accept(ctx context.Context, r Request) (Written, error) {
	select {
	case in.requested <- struct{}{}:
	default:
	}
	began := in.clock.Mono()
	written, err := in.accept(ctx, &request{Request: r})
	in.metrics.observe(r.Backfill, written, err, in.clock.Mono()-began)
	return written, err
}

func (in *Intake) accept(ctx context.Context, r *request) (Written, error) {
	if err := decode.CheckLength(r.Length); err != nil {
		return Written{}, err
	}
	if err := in.findTenant(ctx, r); err != nil {
		return Written{}, err
	}
	written, err := in.run(ctx, r)
	err = r.report(ctx, err)
	if refusal, ok := errors.AsType[*limits.Refusal](err); ok && !refusal.Final && refusal.Reason != limits.Unavailable {
		// The watermark must know of the refusal at once, but the sender's horizon starts only with its answer.
		if brake := in.limiter.TarpitDelay(r.Tenant, r.Length); brake > 0 {
			in.begin(r)
			clock.Sleep(ctx, brake)
			err = r.report(ctx, err)
		}
	}
	return written, err
}

// findTenant also puts the request under the beacon's watch, before it waits for anything.
func (in *Intake) findTenant(ctx context.Context, r *request) (err error) {
	var known bool
	r.tenant, known = in.writer.catalog.Tenant(r.Tenant)
	if known {
		in.begin(r)
		r.seen(ctx)
		return nil
	}
	if !r.Backfill {
		r.watch = in.beacon.BeginStranger(r.Tenant, r.Sender)
	}
	r.seen(ctx)
	ctx, cancel := context.WithTimeout(ctx, forward.Timeout)
	defer cancel()
	r.tenant, err = in.writer.catalog.EnsureTenant(ctx, r.Tenant)
	if err == nil {
		r.watch.Identify(r.tenant)
		return nil
	}
	refusal := limits.Refuse(limits.Unavailable, time.Second, "tenant %s is new, and cannot be created just now: %v", r.Tenant, err)
	r.watch.Refused(refusal.Reason, refusal.Detail)
	return refusal
}

func (in *Intake) begin(r *request) {
	if !r.Backfill {
		r.watch = in.beacon.Begin(r.tenant, r.Sender)
	}
}

func (r *request) seen(ctx context.Context) {
	if r.Seen != nil {
		r.Seen(ctx)
	}
}

// report tells the beacon how a request ended, and returns the error for its sender.
func (r *request) report(ctx context.Context, err error) error {
	refusal, refused := errors.AsType[*limits.Refusal](err)
	switch {
	case ctx.Err() != nil || errors.Is(err, decode.ErrInterrupted):
		refusal = limits.Refuse(limits.Unavailable, time.Second, "the sender went away before it had an answer")
	case err == nil:
		r.watch.Accepted()
		return nil
	case !refused || refusal.Final:
		r.watch.Rejected()
		return err
	}
	r.watch.Refused(refusal.Reason, refusal.Detail)
	// The watermark waits one retry horizon, so the sender must be back well within it.
	capped := *refusal
	capped.RetryAfter = min(capped.RetryAfter, r.tenant.Settings.RetryHorizon()/3)
	return &capped
}

func (in *Intake) run(ctx context.Context, r *request) (Written, error) {
	refusal := cmp.Or(in.limiter.Exhausted(r.tenant, r.Backfill), in.guard.Requests.Hopeless(r.Tenant, r.Backfill))
	if refusal == nil && r.Backfill {
		refusal = in.guard.MayBackfill()
	}
	if refusal != nil {
		return Written{}, refusal
	}
	j, err := in.receive(ctx, r)
	if j != nil {
		defer in.release(j)
	}
	if err != nil {
		return Written{}, err
	}
	b := &j.batch
	if cost := b.Cost() + r.newMetadata; cost > 0 {
		if refusal := in.limiter.Points(r.tenant, b.Series, cost, r.Backfill); refusal != nil {
			return Written{}, refusal
		}
	}
	if len(b.Series) == 0 {
		return Written{}, b.Invalid()
	}
	err = in.store(ctx, j, r)
	if refusal, ok := errors.AsType[*limits.Refusal](err); err != nil && !(ok && refusal.Final) {
		return Written{}, err
	}
	return Written{b.Points - j.leftOut.Points, b.Histograms - j.leftOut.Histograms, b.Exemplars}, cmp.Or(b.Invalid(), err)
}

// receive reads and decodes a request. A job that it returns must be released, even with an error.
func (in *Intake) receive(ctx context.Context, r *request) (*job, error) {
	// Memory is taken from a pool only behind the gate that counts it.
	pass, refusal := in.guard.Arrivals.Acquire(ctx, r.Tenant, r.Backfill, firstBytes)
	if refusal != nil {
		return nil, refusal
	}
	a := in.arrivals.get(int(r.Length))
	a.hold(pass, firstBytes, in.guard)
	defer func() {
		a.pass.Release()
		in.arrivals.put(a, a.body.Size()/2)
	}()
	if err := a.body.Receive(r.Body, a.room); err != nil {
		return nil, err
	}
	expected := a.body.Expected(r.Encoding)
	estimate := min(requestOverhead+3*expected, in.guard.Largest())
	pass, refusal = in.guard.Requests.Acquire(ctx, r.Tenant, r.Backfill, estimate)
	if refusal != nil {
		return nil, refusal
	}
	// It may have waited while others used up the tenant's points, or the node's memory.
	refusal = cmp.Or(in.limiter.Exhausted(r.tenant, r.Backfill), in.guard.MayHold(estimate))
	if refusal != nil {
		pass.Release()
		return nil, refusal
	}
	j := in.jobs.get(expected)
	inflater := in.inflaters.get(expected)
	defer func() { in.inflaters.put(inflater, inflater.Size()) }()
	j.hold(pass, estimate, in.guard)
	j.largest = max(j.largest, expected)
	plain, err := inflater.Plain(&a.body, r.Encoding, j.room)
	if err != nil {
		return j, err
	}
	return j, in.decode(plain, j, r)
}

// decode fills the job's batch, and leaves its pass at the size that the request needs from now on.
func (in *Intake) decode(plain []byte, j *job, r *request) error {
	j.beside = len(plain)
	now := in.beacon.Now()
	s := &r.tenant.Settings
	// A step of the wall clock may be a correction, which only the points that agree with it can prove.
	latest := max(now.UnixMilli(), in.clock.Now().UnixMilli())
	err := j.batch.Decode(r.Decoder, plain, decode.Rules{
		MinT: now.Add(-s.Retention()).UnixMilli(), MaxT: latest + maxAhead.Milliseconds(), Now: now.UnixMilli(),
		MaxLabels: s.MaxLabelsPerSeries, MaxLabelBytes: s.MaxLabelBytes, Room: j.room,
	})
	j.largest = max(j.largest, j.batch.Size()/4)
	if err != nil {
		return err
	}
	if described := j.batch.Descriptions; len(described) > 0 {
		r.newMetadata = in.glossary.Note(r.Tenant, described)
	}
	// Sorting and encoding take about as much again as the batch.
	return j.resize(requestOverhead + 2*j.batch.Size())
}

func (in *Intake) release(j *job) {
	j.pass.Release()
	if !j.lent {
		in.jobs.put(j, j.largest)
	}
}

// store writes the decoded batch, and follows the tenant if it is widened meanwhile.
func (in *Intake) store(ctx context.Context, j *job, r *request) error {
	ctx, cancel := context.WithTimeout(ctx, forward.Timeout)
	defer cancel()
	class := forward.Live
	if r.Backfill {
		class = forward.Backfill
	}
	r.watch.Covers(j.batch.Series, j.batch.Oldest, j.batch.Newest)
	for {
		if err := r.watch.Await(ctx); err != nil {
			return limits.Refuse(limits.Unavailable, time.Second, "%v", err)
		}
		err := in.writer.write(ctx, &j.write, r.tenant, class, j.batch.Series, in.limiter)
		if refusal, ok := errors.AsType[*limits.Refusal](err); !r.Backfill && (err == nil || (ok && refusal.Final)) {
			return cmp.Or(in.writer.handOver(ctx, &j.write, in.beacon.Now()), err)
		}
		if !errors.Is(err, errStale) {
			return err
		}
		wider, err := in.writer.widened(ctx, r.tenant)
		if err != nil {
			return err
		}
		// The new watch begins before the old one ends, so the request is never unseen.
		old := r.watch
		r.tenant = wider
		in.begin(r)
		r.watch.Covers(j.batch.Series, j.batch.Oldest, j.batch.Newest)
		old.Rejected()
	}
}
