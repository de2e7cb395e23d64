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
	initialBodyBytes = 16 << 10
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
	writer     *Writer
	limiter    *limits.Limiter
	memory     *limits.MemoryLimiter
	heartbeats *heartbeat.Sender
	metadata   MetadataStore
	clock      clock.Clock
	metrics    *metrics
	requested  chan<- struct{}

	bodies        pools[bodyBuffer]
	decompressors pools[decode.Decompressor]
	jobs          pools[job]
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
	written, err := in.process(ctx, r)
	err = r.report(ctx, err)
	if refusal, ok := errors.AsType[*limits.Refusal](err); ok && !refusal.Final && refusal.Reason != limits.Unavailable {
		// The watermark must know of the refusal at once, but the sender's horizon starts only with its answer.
		if delay := in.limiter.TarpitDelay(r.Tenant, r.Length); delay > 0 {
			in.begin(r)
			clock.Sleep(ctx, delay)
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
		r.watch = in.heartbeats.BeginStranger(r.Tenant, r.Sender)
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
		r.watch = in.heartbeats.Begin(r.tenant, r.Sender)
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

func (in *Intake) process(ctx context.Context, r *request) (Written, error) {
	refusal := cmp.Or(in.limiter.Exhausted(r.tenant, r.Backfill), in.memory.Requests.RefuseIfBacklogged(r.Tenant, r.Backfill))
	if refusal == nil && r.Backfill {
		refusal = in.memory.MayBackfill()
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
	b := &j.builder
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
	permit, refusal := in.memory.Arrivals.Acquire(ctx, r.Tenant, r.Backfill, initialBodyBytes)
	if refusal != nil {
		return nil, refusal
	}
	a := in.bodies.get(int(r.Length))
	a.hold(permit, initialBodyBytes, in.memory)
	defer func() {
		a.permit.Release()
		in.bodies.put(a, a.body.Size()/2)
	}()
	if err := a.body.Receive(r.Body, a.reserve); err != nil {
		return nil, err
	}
	expected := a.body.Expected(r.Encoding)
	estimate := min(requestOverhead+3*expected, in.memory.Largest())
	permit, refusal = in.memory.Requests.Acquire(ctx, r.Tenant, r.Backfill, estimate)
	if refusal != nil {
		return nil, refusal
	}
	// It may have waited while others used up the tenant's points, or the node's memory.
	refusal = cmp.Or(in.limiter.Exhausted(r.tenant, r.Backfill), in.memory.MayHold(estimate))
	if refusal != nil {
		permit.Release()
		return nil, refusal
	}
	j := in.jobs.get(expected)
	decompressor := in.decompressors.get(expected)
	defer func() { in.decompressors.put(decompressor, decompressor.Size()) }()
	j.hold(permit, estimate, in.memory)
	j.largest = max(j.largest, expected)
	plain, err := decompressor.Decompress(&a.body, r.Encoding, j.reserve)
	if err != nil {
		return j, err
	}
	return j, in.decode(plain, j, r)
}

// decode fills the job's batch, and leaves its pass at the size that the request needs from now on.
func (in *Intake) decode(plain []byte, j *job, r *request) error {
	j.base = len(plain)
	now := in.heartbeats.Now()
	s := &r.tenant.Settings
	// A step of the wall clock may be a correction, which only the points that agree with it can prove.
	latest := max(now.UnixMilli(), in.clock.Now().UnixMilli())
	err := j.builder.Decode(r.Decoder, plain, decode.Rules{
		MinT: now.Add(-s.Retention()).UnixMilli(), MaxT: latest + maxAhead.Milliseconds(), Now: now.UnixMilli(),
		MaxLabels: s.MaxLabelsPerSeries, MaxLabelBytes: s.MaxLabelBytes, Reserve: j.reserve,
	})
	j.largest = max(j.largest, j.builder.Size()/4)
	if err != nil {
		return err
	}
	if metadata := j.builder.Metadata; len(metadata) > 0 {
		r.newMetadata = in.metadata.Note(r.Tenant, metadata)
	}
	// Sorting and encoding take about as much again as the batch.
	return j.resize(requestOverhead + 2*j.builder.Size())
}

func (in *Intake) release(j *job) {
	j.permit.Release()
	if !j.stillInUse {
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
	r.watch.Covers(j.builder.Series, j.builder.Oldest, j.builder.Newest)
	for {
		if err := r.watch.Await(ctx); err != nil {
			return limits.Refuse(limits.Unavailable, time.Second, "%v", err)
		}
		err := in.writer.write(ctx, &j.write, r.tenant, class, j.builder.Series, in.limiter)
		if refusal, ok := errors.AsType[*limits.Refusal](err); !r.Backfill && (err == nil || (ok && refusal.Final)) {
			return cmp.Or(in.writer.handOver(ctx, &j.write, in.heartbeats.Now()), err)
		}
		if !errors.Is(err, errStale) {
			return err
		}
		resharded, err := in.writer.awaitResharded(ctx, r.tenant)
		if err != nil {
			return err
		}
		// The new watch begins before the old one ends, so the request is never unseen.
		old := r.watch
		r.tenant = resharded
		in.begin(r)
		r.watch.Covers(j.builder.Series, j.builder.Oldest, j.builder.Newest)
		old.Rejected()
	}
}
