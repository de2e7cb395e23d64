package intake

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/admit"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/courier"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/wire"
)

const (
	maxAhead = 10 * time.Minute

	// What a request holds besides its data: a goroutine's stack, its parcels' bookkeeping.
	requestOverhead = 8 << 10
	// Until it is decoded, a request is taken to need this many times the bytes it sends.
	expansion     = 16
	unknownLength = 16 << 10

	// Memory for large requests is pooled apart, or every small one would end up holding some.
	smallBytes = 256 << 10
	smallBatch = 1000
)

// A Request is one write from a sender.
type Request struct {
	Tenant string
	// Sender is its address, for the operator who must find it.
	Sender string
	// Backfill says that the points are history: they hold no watermark, and give way to live ones.
	Backfill bool

	Body     io.Reader
	Length   int64 // of Body; negative if unknown
	Encoding wire.Encoding
	Decoder  wire.Decoder
}

// Written counts what was stored of a request.
type Written struct{ Points, Histograms int }

// An Intake takes the writes of senders.
type Intake struct {
	writer  *Writer
	limiter *admit.Limiter
	guard   *admit.Guard
	beacon  *heartbeat.Beacon
	clock   clock.Clock
	metrics *metrics

	jobs, bodies [2]sync.Pool // small, large
}

// A job is the memory of one request.
type job struct {
	write
	batch wire.Batch
	pass  admit.Pass
	watch heartbeat.Request

	reserved, bodyBytes int
	bodyRoom, batchRoom wire.Room
}

// Accept stores a request's valid points. With a nil error they are all there,
// and all acknowledged. With an *admit.Refusal that is not Final the sender must
// send everything again. Any other error says that the request, or the part that
// Written leaves out, will never be accepted.
func (in *Intake) Accept(ctx context.Context, r Request) (Written, error) {
	began := in.clock.Mono()
	written, err := in.accept(ctx, &r)
	in.metrics.observe(r.Backfill, written, err, in.clock.Mono()-began)
	return written, err
}

func (in *Intake) accept(ctx context.Context, r *Request) (Written, error) {
	if err := wire.CheckLength(r.Length); err != nil {
		return Written{}, err
	}
	t, refusal := in.tenantOf(ctx, r)
	if refusal != nil {
		return Written{}, refusal
	}
	estimate := requestOverhead + expansion*int(r.Length)
	if r.Length < 0 {
		estimate = expansion * unknownLength
	}
	j, _ := in.jobs[sizeClass(estimate)].Get().(*job)
	if j == nil {
		j = newJob()
	}
	j.watch, j.reusable, j.reserved = in.begin(t, r), true, estimate
	written, err := in.run(ctx, j, t, r)
	err = report(ctx, j.watch, t, written, err)
	if j.reusable {
		in.jobs[sizeClass(j.batch.Capacity())].Put(j)
	}
	return written, err
}

func (in *Intake) tenantOf(ctx context.Context, r *Request) (*tenant.Tenant, *admit.Refusal) {
	if t, ok := in.writer.catalog.Tenant(r.Tenant); ok {
		return t, nil
	}
	ctx, cancel := context.WithTimeout(ctx, courier.Patience)
	defer cancel()
	t, err := in.writer.catalog.EnsureTenant(ctx, r.Tenant)
	if err == nil {
		return t, nil
	}
	refusal := admit.Refuse(admit.Unavailable, time.Second, "tenant %s is new, and cannot be created just now: %v", r.Tenant, err)
	if !r.Backfill {
		in.beacon.TurnedAway(r.Tenant, r.Sender, refusal.Reason, refusal.Detail)
	}
	return nil, refusal
}

func (in *Intake) begin(t *tenant.Tenant, r *Request) heartbeat.Request {
	if r.Backfill {
		return heartbeat.Request{}
	}
	return in.beacon.Begin(t, r.Sender)
}

// report tells the beacon how a request ended, and returns the error for its sender.
func report(ctx context.Context, watch heartbeat.Request, t *tenant.Tenant, written Written, err error) error {
	refusal, refused := errors.AsType[*admit.Refusal](err)
	switch {
	case ctx.Err() != nil || errors.Is(err, wire.ErrInterrupted):
		refusal = admit.Refuse(admit.Unavailable, time.Second, "the sender went away before it had an answer")
	case refused && !refusal.Final:
	case err == nil || written != Written{}:
		watch.Accepted()
		return err
	default:
		watch.Rejected()
		return err
	}
	watch.Refused(refusal.Reason, refusal.Detail)
	// The watermark waits one retry horizon, so the sender must be back well within it.
	capped := *refusal
	capped.RetryAfter = min(capped.RetryAfter, t.Settings.RetryHorizon()/3)
	return &capped
}

func (in *Intake) run(ctx context.Context, j *job, t *tenant.Tenant, r *Request) (Written, error) {
	refusal := in.limiter.Exhausted(t, r.Backfill)
	if refusal == nil && r.Backfill {
		refusal = in.guard.MayBackfill()
	}
	if refusal == nil {
		j.pass, refusal = in.guard.Requests.Enter(ctx, t.ID, r.Backfill, j.reserved)
	}
	if refusal != nil {
		return Written{}, refusal
	}
	defer j.pass.Leave()
	if err := in.decode(j, t, r); err != nil {
		return Written{}, err
	}
	b := &j.batch
	if len(b.Series) == 0 {
		return Written{}, b.Invalid()
	}
	if refusal := in.limiter.Points(t, b.Series, b.Points+b.Histograms, r.Backfill); refusal != nil {
		return Written{}, refusal
	}
	err := in.store(ctx, j, t, r)
	if refusal, ok := err.(*admit.Refusal); err != nil && !(ok && refusal.Final) {
		return Written{}, err
	}
	return Written{b.Points - j.leftOut.Points, b.Histograms - j.leftOut.Histograms}, cmp.Or(b.Invalid(), err)
}

// store writes the decoded batch, and follows the tenant if it is widened meanwhile.
func (in *Intake) store(ctx context.Context, j *job, t *tenant.Tenant, r *Request) error {
	ctx, cancel := context.WithTimeout(ctx, courier.Patience)
	defer cancel()
	class := courier.Live
	if r.Backfill {
		class = courier.Backfill
	}
	for {
		j.watch.Covers(j.batch.Oldest, j.batch.Newest)
		if err := j.watch.Await(ctx); err != nil {
			return admit.Refuse(admit.Unavailable, time.Second, "%v", err)
		}
		err := in.writer.write(ctx, &j.write, t, class, j.batch.Series, in.limiter)
		if !errors.Is(err, errStale) {
			return err
		}
		if t, err = in.writer.widened(ctx, t); err != nil {
			return err
		}
		// The new watch begins before the old one ends, so the request is never unseen.
		old := j.watch
		j.watch = in.begin(t, r)
		j.watch.Covers(j.batch.Oldest, j.batch.Newest)
		old.Rejected()
	}
}

// decode fills the job's batch, and leaves its pass at the size that the request needs from now on.
func (in *Intake) decode(j *job, t *tenant.Tenant, r *Request) error {
	body, _ := in.bodies[sizeClass(j.reserved)].Get().(*wire.Body)
	if body == nil {
		body = new(wire.Body)
	}
	defer func() { in.bodies[sizeClass(body.Size())].Put(body) }()
	plain, err := body.Read(r.Body, r.Encoding, j.bodyRoom)
	if err != nil {
		return err
	}
	j.bodyBytes = body.Len()
	now, s := in.beacon.Now(), &t.Settings
	err = j.batch.Decode(r.Decoder, plain, wire.Rules{
		MinT: now.Add(-s.Retention()).UnixMilli(), MaxT: now.Add(maxAhead).UnixMilli(),
		MaxLabels: s.MaxLabelsPerSeries, MaxLabelBytes: s.MaxLabelBytes, Room: j.batchRoom,
	})
	if err != nil {
		return err
	}
	// Sorting and encoding take about as much again as the batch.
	return j.resize(requestOverhead + 2*j.batch.Size())
}

func newJob() *job {
	j := new(job)
	j.bodyRoom = func(bytes int) error {
		if bytes <= j.reserved {
			return nil
		}
		return j.resize(bytes)
	}
	j.batchRoom = func(bytes int) error { return j.bodyRoom(j.bodyBytes + bytes) }
	return j
}

func (j *job) resize(bytes int) error {
	if refusal := j.pass.Resize(bytes); refusal != nil {
		return refusal
	}
	j.reserved = bytes
	return nil
}

func sizeClass(bytes int) int {
	if bytes > smallBytes {
		return 1
	}
	return 0
}
