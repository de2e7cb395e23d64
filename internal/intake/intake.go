package intake

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/release"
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
	// Addressing says which source it belongs to.
	Addressing heartbeat.Addressing
	// MayDrop is as in model.SourceMayDrop.
	MayDrop bool
	// Anonymous says that the headers do not name the sender's program, so that the body decides MayDrop.
	Anonymous bool
	// Pace is what the sender needs of its tenant's settings.
	Pace tenant.Pace
	// Backfill says that the points are historical. They hold no watermark, and live points go before them.
	Backfill bool
	// Datadog says that it is in one of Datadog's formats.
	Datadog bool
	// Verbatim is as in decode.Rules. Such a request is a restore's, and its tenant's limits do not apply to it.
	Verbatim bool
	// RuleOutput says that the points are a replayed rule's. Their series are taken as Writer.Write would take them.
	RuleOutput bool
	// Seen, unless nil, is called as soon as the heartbeat sender knows of the request, and before the request waits
	// for anything. Until then this node's heartbeats are delayed: see package api/conntrack.
	Seen func(context.Context)
	// CancelIfGone, unless nil, is called before points are forwarded, and before the outcome is reported. It ends the
	// context if the sender has hung up, since that sender will back off and try again, even if its points are stored.
	// Several goroutines may call it at once.
	CancelIfGone func(context.Context)
	// BodyRead, unless nil, is called once all of Body has been read.
	BodyRead func(context.Context)
	// IfAnswerIsLost, unless nil, has a function called if the sender turns out not to get its answer.
	IfAnswerIsLost func(context.Context, func())
	// Age, unless nil, says how long ago the request's latest bytes reached the machine.
	Age func(context.Context) time.Duration
	// FirstAge, if set, is Age for the part of a large request that had come before any of it was read.
	FirstAge func(context.Context) time.Duration
	// Task, unless nil, is the task in which Accept is called.
	Task *convoy.Task
	// Pause, unless nil, lets Accept return ErrPaused where it would wait in that task for the flush.
	Pause *Pause

	Body     io.Reader
	Length   int64 // of Body; negative if unknown
	Encoding decode.Encoding
	Decoder  decode.Decoder
	// ReadPrefix, unless nil, reads what precedes Body, and returns what is to replace Length and Encoding.
	ReadPrefix func() (int64, decode.Encoding, error)
}

// Written counts what was stored of a request.
type Written struct {
	Points, Histograms, Exemplars int
	// SkippedStrings is as in decode.Builder.
	SkippedStrings int
	// Warning, unless empty, tells the sender of deltas that were taken for a retry, or is the decode.Builder's.
	Warning string
	// Dropped is what the tenant's metric_relabel_configs took out. Rejected counts the points of rejected series.
	Dropped  decode.Dropped
	Rejected int
	// Conflicting counts the points for whose times their series have other values.
	Conflicting int
}

func (w *Written) add(part Written) {
	w.Points, w.Histograms, w.Exemplars = w.Points+part.Points, w.Histograms+part.Histograms, w.Exemplars+part.Exemplars
	w.Warning = cmp.Or(w.Warning, part.Warning)
	w.Rejected += part.Rejected
	w.Conflicting += part.Conflicting
}

// count adds the points of a series. A tally counts as what it adds up to.
func (w *Written) count(s *model.Series) {
	w.Points += len(s.Points)
	for _, h := range s.Histograms {
		if tally.IsNumber(h.Data) {
			w.Points++
		} else {
			w.Histograms++
		}
	}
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
	date       *dateWitnesses
	metadata   MetadataStore
	exemplars  ExemplarStore
	clock      clock.Clock
	metrics    *metrics
	guard      *crashguard.Guard
	version    func() release.Version
	ended      context.Context // see endedContext

	bodies        pools[bodyBuffer]
	decompressors pools[decode.Decompressor]
	jobs          pools[job]
	workspaces    pools[workspace]

	tags         TagCatalog
	stored       Reader
	awaited      *lru.Cache[awaitedHost, hostWait]
	learner      learner
	containment  Containment
	noteRejected func(context.Context, *tenant.Tenant, tenant.Rejection) error
	allowFor     func(context.Context, string, tenant.Pace) (*tenant.Tenant, error)
}

// A request is a Request that is being served.
type request struct {
	Request
	tenant *tenant.Tenant
	watch  watch
	// newMetadata counts the metadata entries that must be replicated. Each counts as a point against the rate limit.
	newMetadata int
	// warning is the decode.Builder's.
	warning string
	// lacksCutoff says that it was decoded before the node could tell which points have expired.
	lacksCutoff bool
	// endings are the stale markers of the series that its own have replaced. See renaming.go.
	endings    []model.Series
	firstTries []firstTry
	// lacksRepeats says that its builder no longer has all its series. See first_tries.go.
	lacksRepeats bool
	// formerIDs has, for its renamed series, those that they replace. See successors.go.
	formerIDs map[model.SeriesID][]model.SeriesID
	stamping
	// deadline is when it must have its answer, by the monotonic clock.
	deadline time.Duration
	// reached is when it is first known to have been on this machine, by the same clock.
	reached time.Duration
	// queued is when it began to wait for the scheduler.
	queued time.Duration
	// began is when Accept was first called, and identified when the request had its tenant.
	began, identified time.Duration
	// storing is that of its latest part.
	storing *storing
}

// leastSocketBytes is how much of a body a socket is sure to take while nobody reads it.
const leastSocketBytes = 16 << 10

// Accept stores a request's valid points. The error tells the sender what to do:
//   - nil means that a majority of replicas has every point.
//   - An error that IsFinal means that the request, or the part of it that Written does not count, will never be accepted.
//   - Any other error is a *limits.Refusal, and means that the whole request must be sent again.
func (in *Intake) Accept(ctx context.Context, r Request) (Written, error) {
	served := in.receive(ctx, &r)
	written, err := in.accept(ctx, served)
	if err == ErrPaused {
		return Written{}, err
	}
	in.metrics.observe(r.Backfill, written, err, in.clock.Mono()-served.began)
	written.Warning = cmp.Or(written.Warning, served.warning)
	return written, err
}

// receive begins to serve a request, or finds one that has paused.
func (in *Intake) receive(ctx context.Context, r *Request) (served *request) {
	if r.Pause == nil {
		served = new(request)
	} else if served = &r.Pause.served; served.hasPaused() {
		return served
	}
	served.Request, served.began = *r, in.clock.Mono()
	served.reached = served.began
	if r.Task != nil {
		in.metrics.swept.Inc()
	}
	if r.Pause != nil {
		in.metrics.inLane.Inc()
	}
	// Once the body is being read, the rest of a large one arrives, and the kernel forgets how long its beginning had lain there.
	if r.FirstAge != nil && (r.Length <= 0 || r.Length > leastSocketBytes) {
		served.reached -= r.FirstAge(ctx)
	}
	return served
}

func (in *Intake) accept(ctx context.Context, r *request) (Written, error) {
	if !r.hasPaused() {
		if err := decode.CheckLength(r.Length); err != nil {
			return Written{}, err
		}
		if err := in.findTenant(ctx, r); err != nil {
			return Written{}, err
		}
		r.exempt()
		r.identified = in.clock.Mono()
	}
	written, err := in.process(ctx, r)
	if err == ErrPaused {
		return Written{}, err
	}
	if r.CancelIfGone != nil {
		r.CancelIfGone(ctx)
	}
	err = in.postpone(classify(err))
	delay := r.keepBack(ctx, err, in.clock.Mono()-r.identified)
	err = r.report(ctx, err)
	if refusal, ok := errors.AsType[*limits.Refusal](err); ok && !refusal.Final && refusal.Reason != limits.Unavailable {
		// A tenant that is refused very often gets its answers late, to slow its retries. The refusal has been
		// reported already, so that it holds the watermark at once.
		if delay = max(delay, in.limiter.TarpitDelay(r.Tenant, r.Length)); delay > 0 {
			err = r.reportLate(ctx, err, delay)
		}
	}
	return written, err
}

// process takes a request through its three stages, which are in admit.go, decode.go and store.go. The checks that
// need no body come first, so that refusing an overloaded tenant costs little.
func (in *Intake) process(ctx context.Context, r *request) (Written, error) {
	if r.hasPaused() {
		defer in.release(r.Pause.job)
		return in.storeParts(ctx, r.Pause.job, r)
	}
	if err := tenant.CheckCaller(ctx); err != nil {
		return Written{}, limits.Refuse(limits.Unavailable, time.Second, "%v", err)
	}
	if refusal := in.refuseUnread(r); refusal != nil {
		return Written{}, refusal
	}
	if err := in.awaitUnread(ctx, r); err != nil {
		return Written{}, err
	}
	if err := in.prepare(ctx, r); err != nil {
		return Written{}, err
	}
	in.refreshHostTags(ctx, r)
	j, err := in.admitAndDecode(ctx, r)
	if err == nil && j.builder.Announced != nil {
		announced := j.builder.Announced
		in.release(j)
		return Written{}, in.announce(ctx, announced, r)
	}
	defer func() {
		if j != nil && j.paused {
			r.Pause.job = j
		} else if j != nil {
			in.release(j)
		}
	}()
	if err == nil && len(j.builder.RepeatedKeys) > 0 {
		err = in.noteRepeated(ctx, j.builder.RepeatedKeys, r)
	}
	if err == nil && r.Datadog {
		err = in.settleDatadog(ctx, j, r)
	}
	if err == nil && r.Backfill && !r.Verbatim { // A restore brings the keys with its tenant.
		err = in.noteImported(ctx, j.builder.Series, r)
	}
	if err != nil {
		return Written{}, err
	}
	return in.store(ctx, j, r)
}

// admitAndDecode runs the two stages that need the body, whose memory is then given back.
func (in *Intake) admitAndDecode(ctx context.Context, r *request) (*job, error) {
	a := in.bodies.get(int(r.Length))
	a.open(in.memory.Bodies, r)
	defer func() {
		a.close()
		in.bodies.put(a, a.body.Size()/2)
	}()
	j, err := in.admit(ctx, a, r)
	if err != nil {
		return j, err
	}
	return j, in.decode(ctx, &a.body, j, r)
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
