package intake

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/exemplars"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// answerWithin bounds all of a request's waits together, from when its body reached the machine, so that a sender with
	// the common timeout of 10 s hears why it failed.
	answerWithin = 9 * time.Second

	// A node that must ask a sender to stay away for longer than overbooked is refusing far more than it can afford to.
	overbooked = 10 * time.Second

	// requestOverhead is the memory that a request takes besides its data: a goroutine's stack and the records of its
	// batches.
	requestOverhead = 8 << 10
	// initialBodyBytes is reserved for a body before any of it has arrived. The reservation grows with the bytes that
	// come, so a slow sender cannot tie up memory by announcing a large body.
	initialBodyBytes = 16 << 10
	// maxFreeBufferBytes is what the buffers of a job for the smallest requests grow to in ordinary use.
	maxFreeBufferBytes = 128 << 10
)

// A Request is one write from a sender.
type Request struct {
	Tenant string
	// Sender is the client's address. It is shown to operators when the request holds a watermark.
	Sender string
	// SenderTag stands for that address if it is sure to be the sender's own, and is zero otherwise.
	SenderTag model.SenderTag
	// Backfill says that the points are historical. They hold no watermark, and live points go before them.
	Backfill bool
	// Verbatim is as in decode.Rules. Such a request is a restore's, and its tenant's limits do not apply to it.
	Verbatim bool
	// Seen, unless nil, is called as soon as the heartbeat sender knows of the request, and before the request waits
	// for anything. Until then this node's heartbeats are delayed: see package api/conntrack.
	Seen func(context.Context)
	// CancelIfGone, unless nil, is called before points are forwarded, and before the outcome is reported. It ends the
	// context if the sender has hung up, since that sender will back off and try again, even if its points are stored.
	// Several goroutines may call it at once.
	CancelIfGone func(context.Context)
	// Age, unless nil, says how long ago the request's latest bytes reached the machine.
	Age func(context.Context) time.Duration
	// FirstAge, if set, is Age for the part of a large request that had come before any of it was read.
	FirstAge func(context.Context) time.Duration

	Body     io.Reader
	Length   int64 // of Body; negative if unknown
	Encoding decode.Encoding
	Decoder  decode.Decoder
}

// Written counts what was stored of a request.
type Written struct {
	Points, Histograms, Exemplars int
}

// MetadataStore takes the metric metadata (type, help and unit) that requests carry. It must copy what it keeps.
type MetadataStore interface {
	// Note records metadata, and returns how many of the entries were new.
	Note(t *tenant.Tenant, all []model.Metadata) int
}

// An Intake accepts agents' write requests. It is safe for concurrent use.
type Intake struct {
	writer     *Writer
	limiter    *limits.Limiter
	scheduler  *scheduler.Scheduler
	memory     *budget.Budget
	heartbeats *heartbeat.Sender
	metadata   MetadataStore
	exemplars  ExemplarStore
	clock      clock.Clock
	metrics    *metrics

	bodies        pools[bodyBuffer]
	decompressors pools[decode.Decompressor]
	jobs          pools[job]
}

// A request is a Request that is being served.
type request struct {
	Request
	tenant *tenant.Tenant
	// watch is the request's registration with the heartbeat sender. It is the zero value for backfill.
	watch heartbeat.Request
	// newMetadata counts the metadata entries that must be replicated. Each counts as a point against the rate limit.
	newMetadata int
	// deadline is when it must have its answer, by the monotonic clock.
	deadline time.Duration
	// reached is when it is first known to have been on this machine, by the same clock.
	reached time.Duration
}

// leastSocketBytes is how much of a body a socket is sure to take while nobody reads it.
const leastSocketBytes = 16 << 10

// Accept stores a request's valid points. The error tells the sender what to do:
//   - nil means that a majority of replicas has every point.
//   - A *limits.Refusal that is not Final means that the whole request must be sent again.
//   - Any other error means that the request, or the part of it that Written does not count, will never be accepted.
func (in *Intake) Accept(ctx context.Context, r Request) (Written, error) {
	began := in.clock.Mono()
	reached := began
	// Once the body is being read, the rest of a large one arrives, and the kernel forgets how long its beginning had lain there.
	if r.FirstAge != nil && (r.Length <= 0 || r.Length > leastSocketBytes) {
		reached -= r.FirstAge(ctx)
	}
	written, err := in.accept(ctx, &request{Request: r, reached: reached})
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
	r.exempt()
	began := in.clock.Mono()
	written, err := in.process(ctx, r)
	if r.CancelIfGone != nil {
		r.CancelIfGone(ctx)
	}
	err = in.postpone(err)
	delay := r.keepBack(ctx, err, in.clock.Mono()-began)
	err = r.report(ctx, err)
	if refusal, ok := errors.AsType[*limits.Refusal](err); ok && !refusal.Final && refusal.Reason != limits.Unavailable {
		// A tenant that is refused very often gets its answers late, to slow its retries. The refusal has been
		// reported already, so that it holds the watermark at once. It is reported again after the delay, because the
		// time in which the sender may retry starts only when it has the answer.
		delay = max(delay, in.limiter.TarpitDelay(r.Tenant, r.Length))
		if delay > 0 {
			r.watch.Again()
			clock.Sleep(ctx, delay)
			err = r.report(ctx, err)
		}
	}
	return written, err
}

// postpone lengthens the Retry-After of a refusal that is the node's doing, if so many senders are due back already.
func (in *Intake) postpone(err error) error {
	refusal, ok := errors.AsType[*limits.Refusal](err)
	if !ok || (refusal.Reason != limits.Overload && refusal.Reason != limits.Unavailable) {
		return err
	}
	later := *refusal
	later.RetryAfter = max(refusal.RetryAfter, in.scheduler.BookRetry())
	return &later
}

// keepBack returns for how much longer to keep a refusal from its sender, whichever tenant's it is. Senders that ignore
// Retry-After come back at once, and refusing them can be all that a node does. Only a late answer slows them down.
// The time that the request lay in the kernel counts, since its sender has waited through that too.
func (r *request) keepBack(ctx context.Context, err error, waited time.Duration) time.Duration {
	if refusal, ok := errors.AsType[*limits.Refusal](err); ok && refusal.Reason == limits.Overload && refusal.RetryAfter > overbooked {
		if r.Age != nil {
			waited = max(waited, r.Age(ctx))
		}
		return scheduler.MaxWriteWait - waited
	}
	return 0
}

// findTenant sets r.tenant, and creates the tenant if it is new. Creating it waits for the catalog, so the request is
// registered with the heartbeat sender first; otherwise the watermark could pass its points meanwhile.
func (in *Intake) findTenant(ctx context.Context, r *request) (err error) {
	var known bool
	r.tenant, known = in.writer.catalog.Tenant(r.Tenant)
	if known {
		in.begin(r)
		r.seen(ctx)
		return nil
	}
	if !r.Backfill {
		r.watch = in.heartbeats.BeginUnidentified(r.Tenant, r.Sender)
		r.watch.Headers(r.SenderTag, r.Length)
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

// begin registers a live request with the heartbeat sender.
func (in *Intake) begin(r *request) {
	if !r.Backfill {
		r.watch = in.heartbeats.Begin(r.tenant, r.Sender)
		r.watch.Headers(r.SenderTag, r.Length)
	}
}

// exempt takes the tenant's limits off a restore's request.
func (r *request) exempt() {
	if r.Verbatim {
		r.tenant = r.tenant.WithoutWriteLimits()
	}
}

func (r *request) seen(ctx context.Context) {
	if r.Seen != nil {
		r.Seen(ctx)
	}
}

// report tells the heartbeat sender how a request ended, and returns the error for the client. A request that will be
// sent again is reported as refused, which holds the watermark for its retry.
func (r *request) report(ctx context.Context, err error) error {
	refusal, refused := errors.AsType[*limits.Refusal](err)
	switch {
	case ctx.Err() != nil || errors.Is(err, decode.ErrInterrupted):
		refusal = limits.Refuse(limits.Unavailable, time.Second, "the sender went away before it had an answer")
		r.watch.Abandoned(refusal.Reason, refusal.Detail)
	case err == nil:
		r.watch.Accepted()
		return nil
	case !refused || refusal.Final:
		r.watch.Rejected()
		return err
	default:
		r.watch.Refused(refusal.Reason, refusal.Detail)
	}
	// The watermark waits for a retry only as long as the tenant's retry horizon, so the sender must be back well
	// within it.
	capped := *refusal
	capped.RetryAfter = min(capped.RetryAfter, r.tenant.Settings.RetryHorizon()/3)
	return &capped
}

// process admits, decodes and stores a request. The checks that need no body come first, so that refusing an
// overloaded tenant costs little.
func (in *Intake) process(ctx context.Context, r *request) (Written, error) {
	if err := tenant.CheckCaller(ctx); err != nil {
		return Written{}, limits.Refuse(limits.Unavailable, time.Second, "%v", err)
	}
	if refusal := in.refuseUnread(r); refusal != nil {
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
	if err := in.checkTime(b, r); err != nil {
		return Written{}, limits.Refuse(limits.Unavailable, time.Second, "%v", err)
	}
	if cost := b.Cost() + r.newMetadata; cost > 0 {
		if refusal := in.limiter.Points(r.tenant, b.Series, cost, r.Backfill); refusal != nil {
			return Written{}, refusal
		}
	}
	if len(b.Series) == 0 {
		if err := in.confirmSettings(ctx, r, b.BreaksSettings); err != nil {
			return Written{}, err
		}
		stored, err := in.storeExemplars(ctx, b, r)
		return Written{Exemplars: stored}, cmp.Or(err, b.Invalid())
	}
	if err := in.bindRetention(ctx, r, b.Oldest); err != nil {
		return Written{}, err
	}
	var leftOut error
	stored, err := in.storeWithExemplars(ctx, b, r, func() error {
		err := in.store(ctx, j, r)
		if j.created > 0 {
			j.permit.Charge(time.Duration(j.created) * scheduler.CostPerNewSeries)
		}
		if refusal, ok := errors.AsType[*limits.Refusal](err); err != nil && !(ok && refusal.Final) {
			return err
		}
		leftOut = err
		return in.confirmSettings(ctx, r, b.BreaksSettings || leftOut != nil)
	})
	if err != nil {
		return Written{}, err
	}
	return Written{b.Points - j.leftOut.Points, b.Histograms - j.leftOut.Histograms, stored}, cmp.Or(b.Invalid(), leftOut)
}

// checkTime returns why a request must be sent again, if the intake's time has rejected or dated any of its points and is
// in doubt. Senders keep neither what is rejected nor what is acknowledged.
func (in *Intake) checkTime(b *decode.Builder, r *request) error {
	if b.Undated() {
		r.watch.Undated()
		if err := in.heartbeats.CheckDating(); err != nil {
			return err
		}
	}
	if tooOld, tooNew := b.OutOfBounds(); tooOld || tooNew {
		if len(b.Series) > 0 {
			r.watch.Vouches(b.Newest)
		}
		if tooNew && !b.PointTooNew() {
			return in.heartbeats.CheckEarlyExemplars()
		}
		return in.heartbeats.CheckRejection(tooNew)
	}
	return nil
}

// confirmSettings must precede a final refusal. A sender drops what is refused for good, so if the refusal rests on the
// tenant's settings, and those may have changed, it returns one that asks for a retry.
func (in *Intake) confirmSettings(ctx context.Context, r *request, restsOnSettings bool) error {
	if !restsOnSettings {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	defer cancel()
	if !in.writer.catalog.ConfirmPatiently(ctx) {
		return limits.Refuse(limits.Unavailable, 2*time.Second,
			"some points are beyond the settings that this node has for tenant %s, and it cannot reach the catalog to see whether those still hold", r.Tenant)
	}
	if t, ok := in.writer.catalog.Tenant(r.Tenant); !ok || t.Revision != r.tenant.Revision {
		return limits.Refuse(limits.Unavailable, time.Second, "the settings of tenant %s have just changed; send the request again", r.Tenant)
	}
	return nil
}

// refuseUnread returns the refusal of a request whose body is not worth reading, or nil.
func (in *Intake) refuseUnread(r *request) *limits.Refusal {
	if refusal := in.limiter.Exhausted(r.tenant, r.Backfill); refusal != nil {
		return refusal
	}
	if in.scheduler.Writes().Overloaded(scheduler.Flow{Tenant: r.Tenant, Background: r.Backfill}) {
		return in.overloaded(r)
	}
	if !r.Backfill {
		return nil
	}
	if err := in.memory.MayBackfill(); err != nil {
		return limits.Refuse(limits.Memory, 10*time.Second, "%v", err)
	}
	return nil
}

func (in *Intake) overloaded(r *request) *limits.Refusal {
	held, waiting := in.scheduler.Writes().Load()
	return limits.Refuse(limits.Overload, 5*time.Second, "this node is taking all the writes that it can from tenant %s: it has %d KiB under way and %d requests waiting",
		r.Tenant, held>>10, waiting)
}

// receive reads, decompresses and decodes a request. If it returns a job, even with an error, the caller must release
// it.
//
// The body is read before the request is scheduled, and into a pool of its own. Reading takes as long as the client
// likes, and must not use up what other requests need for decoding.
func (in *Intake) receive(ctx context.Context, r *request) (*job, error) {
	a := in.bodies.get(int(r.Length))
	a.open(in.memory.Bodies, r)
	defer func() {
		a.close()
		in.bodies.put(a, a.body.Size()/2)
	}()
	// The buffer was picked by the length that the sender announced, and is held for as long as the sender likes.
	if a.grow(a.body.Size()) != nil {
		a.body = decode.Body{}
	}
	if err := a.grow(initialBodyBytes); err != nil {
		return nil, err
	}
	if err := a.body.Receive(r.Body, a.reserve); err != nil {
		if errors.Is(err, decode.ErrInterrupted) && !r.Backfill {
			in.coverPrefix(a, r)
		}
		return nil, err
	}
	r.watch.Received(heartbeat.PrefixOf(a.body.Bytes(), r.Length), false)
	expected := a.body.Expected(r.Encoding)
	estimate := min(requestOverhead+3*expected, int(in.memory.Writes.Most()))
	began := in.clock.Mono()
	var age time.Duration
	if r.Age != nil {
		age = r.Age(ctx)
	}
	left := timeLeft(age)
	r.reached, r.deadline = min(r.reached, began-age), began+left
	if left < scheduler.MaxWriteWait {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, left)
		defer cancel()
	}
	permit, err := in.scheduler.AdmitWrite(ctx, r.Tenant, r.Backfill, estimate)
	if err != nil {
		return nil, in.overloaded(r)
	}
	if permit.Throttled() {
		r.watch.Throttled()
	}
	j := in.jobs.get(expected)
	j.permit = permit
	j.created = 0
	j.open(in.memory.Writes, r)
	// Other requests may have used up the tenant's rate while this one waited.
	if refusal := in.limiter.Exhausted(r.tenant, r.Backfill); refusal != nil {
		return j, refusal
	}
	if err := j.grow(estimate); err != nil {
		return j, err
	}
	decoding, err := in.scheduler.BeginDecoding(ctx, r.Tenant, r.Backfill, began+scheduler.MaxWriteWait-in.clock.Mono())
	if err != nil {
		return j, in.overloaded(r)
	}
	defer decoding.End()
	decompressor := in.decompressors.get(expected)
	defer func() { in.decompressors.put(decompressor, decompressor.Size()) }()
	j.largest = max(j.largest, expected)
	plain, err := decompressor.Decompress(&a.body, r.Encoding, j.reserve)
	if err != nil {
		return j, err
	}
	return j, in.decode(plain, j, r)
}

// timeLeft is what a request whose body has just been read has left of answerWithin. If that has run out, as after a pause
// of the node, a prompt answer is no longer to be had. A sender that still waits is a patient one, and its time starts afresh.
func timeLeft(age time.Duration) time.Duration {
	if age < answerWithin {
		return answerWithin - age
	}
	return answerWithin
}

// coverPrefix tells the heartbeat sender which bytes and points an interrupted request began with.
func (in *Intake) coverPrefix(a *bodyBuffer, r *request) {
	start := heartbeat.PrefixOf(a.body.Bytes(), r.Length)
	r.watch.Received(start, !decode.NamesTarget(start, r.Encoding, a.reserve))
	var prefix decode.Builder
	if prefix.DecodePrefix(r.Decoder, &a.body, r.Encoding, in.rulesFor(r, a.reserve)) {
		// The points that did not arrive may be older than those that did.
		r.watch.Covers(prefix.Series, prefix.Oldest-r.tenant.Settings.Lateness().Milliseconds(), prefix.Newest)
	}
}

func (in *Intake) rulesFor(r *request, reserve decode.Reserve) decode.Rules {
	now := in.heartbeats.Now()
	s := &r.tenant.Settings
	// When the wall clock jumps, the heartbeat sender's time does not follow at once. The jump may be a correction,
	// and only points that agree with the new time can show that, so points are accepted by either time.
	wall := in.clock.Now().UnixMilli()
	earliest := min(in.heartbeats.Earliest().UnixMilli(), wall)
	latest := max(now.UnixMilli(), wall)
	return decode.Rules{
		MinT: earliest - s.Retention().Milliseconds(), MaxT: latest + limits.MaxAhead.Milliseconds(), Now: now.UnixMilli(),
		MaxLabels: s.MaxLabelsPerSeries, MaxLabelBytes: s.MaxLabelBytes, ReplicaLabel: s.HAReplicaLabel, Reserve: reserve,
		Verbatim: r.Verbatim,
	}
}

// decode fills the job's builder, and resizes its reservation to what the request needs from now on.
func (in *Intake) decode(plain []byte, j *job, r *request) error {
	j.base = len(plain)
	// Small buffers that come from the pool are free, or every small write would be charged for the largest before it.
	free := j.builder.Capacity()
	if free > maxFreeBufferBytes {
		free = 0
	}
	err := j.builder.Decode(r.Decoder, plain, in.rulesFor(r, j.reserve))
	j.largest = max(j.largest, j.builder.Size()/4, j.builder.Capacity()/8)
	if err != nil {
		return err
	}
	if metadata := j.builder.Metadata; len(metadata) > 0 {
		r.newMetadata = in.metadata.Note(r.tenant, metadata)
	}
	// Sorting and encoding take about as much memory again as the decoded series. The buffers may be larger still, after
	// dropped series or an earlier request. That is no reason to call this one too large.
	buffers := min(j.builder.Capacity()-free, int(in.memory.Writes.Most())-requestOverhead)
	needed := requestOverhead + max(2*j.builder.Size(), buffers)
	if len(j.builder.Exemplars) > 0 {
		// The messages that will carry them must not keep the request out for good, so they count for no more than half of
		// what it leaves of a share. It then holds half a share, and so only a few requests at a time are counted short.
		left := int(budget.Share(in.memory.Writes.Size(), 0)) - needed
		needed += min(exemplars.MemoryToStore(r.tenant, j.builder.Exemplars), max(0, left/2))
	}
	return j.resize(needed)
}

func (in *Intake) release(j *job) {
	j.close()
	j.permit.Release()
	if !j.stillInUse {
		in.jobs.put(j, j.largest)
	}
}

// store writes the decoded series to their partitions. If the tenant is resharded meanwhile, it fetches the new layout
// and writes all of them again.
func (in *Intake) store(ctx context.Context, j *job, r *request) error {
	ctx, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	defer cancel()
	class := forward.Live
	if r.Backfill {
		class = forward.Backfill
	}
	j.request.GivenUp = func() bool {
		if r.CancelIfGone != nil {
			r.CancelIfGone(ctx)
		}
		return ctx.Err() != nil
	}
	// The job is pooled, and must not keep the request alive.
	defer func() { j.request.GivenUp, j.request.Reached, j.origins = nil, nil, nil }()
	j.request.Reached, j.origins = new(r.reached), j.builder.Origins
	r.watch.Covers(j.builder.Series, j.builder.Oldest, j.builder.Newest)
	for {
		if err := r.watch.Await(ctx); err != nil {
			return limits.Refuse(limits.Unavailable, time.Second, "%v", err)
		}
		err := in.writer.write(ctx, &j.write, r.tenant, class, r.SenderTag, j.builder.Series, in.limiter)
		if refusal, ok := errors.AsType[*limits.Refusal](err); !r.Backfill && (err == nil || (ok && refusal.Final)) {
			return cmp.Or(in.writer.tellFormerPartitions(ctx, &j.write, in.heartbeats.Now()), err)
		}
		if refusal, ok := errors.AsType[*limits.Refusal](err); ok && (refusal.Reason == limits.MaxSeries || refusal.Reason == limits.MaxNewSeries) {
			r.watch.LeavesOut(j.omitted())
		}
		if !errors.Is(err, errStale) {
			return err
		}
		resharded, err := in.writer.awaitResharded(ctx, r.tenant)
		if err != nil {
			return err
		}
		// The request is registered for the new partitions before the old registration ends, so that it holds the
		// watermark throughout.
		old := r.watch
		r.tenant = resharded
		r.exempt()
		in.begin(r)
		r.watch.Covers(j.builder.Series, j.builder.Oldest, j.builder.Newest)
		old.Superseded()
	}
}
