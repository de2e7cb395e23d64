package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// maxBatchBytes splits a huge request into several batches, to keep Raft entries small. A series that exceeds it is a batch by itself.
const maxBatchBytes = 1 << 20

// maxHeaderBytes is room for what a batch has besides its stamp, its tenant's name and its series.
const maxHeaderBytes = 64

var errStale = errors.New("the tenant is being resharded")

// Catalog is what the write path needs to know of the cluster.
type Catalog interface {
	limits.Placement
	Tenant(id string) (*tenant.Tenant, bool)
	HasLease() bool
	ConfirmPatiently(ctx context.Context) bool
	BindRetentions(ctx context.Context, tenants ...*tenant.Tenant) error
	EnsureTenant(ctx context.Context, id string) (*tenant.Tenant, error)
	Resharded(ctx context.Context, t *tenant.Tenant) (*tenant.Tenant, error)
}

// A Writer turns series into batches, has them forwarded, and acts on the leaders' acks. The Intake uses it for
// agents' requests, and the ruler calls Write for the output of rules.
type Writer struct {
	seed      uint64
	catalog   Catalog
	forwarder *forward.Forwarder
	limiter   *limits.Limiter
	version   func() release.Version
	writes    pools[write]
}

// Write stores series that were made inside the cluster. Their Labels must be set, and they are not changed. Such a
// write holds no watermark, and of the tenant's limits only max_series applies.
//
// A new series is left out if it would take the tenant over max_series by more than its headroom, which may be
// negative. So is one for which its leader has no memory. Write returns the labels of those once every
// other point is stored. After an error some points may be stored, and it is safe to write them all again.
//
// A lack of memory passes, so a series that has headroom may be worth waiting for. If one is among those left out while
// memory is short, Write returns the refusal beside them.
func (w *Writer) Write(ctx context.Context, t *tenant.Tenant, batch []model.Series, headroom func(model.Labels) int) (leftOut []model.Labels, _ error) {
	if t.Region.Standby {
		return nil, tenant.StandbyError(t.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, forward.Timeout)
	defer cancel()
	const bytesPerSeries = 256
	job := w.writes.get(len(batch) * bytesPerSeries)
	quota := &derivedQuota{limiter: w.limiter, headroom: headroom}
	err := w.write(ctx, job, t, forward.Derived, 0, batch, quota)
	for errors.Is(err, errStale) {
		t, err = w.awaitResharded(ctx, t)
		if err == nil {
			err = w.write(ctx, job, t, forward.Derived, 0, batch, quota)
		}
	}
	if job.refusal != nil && errors.Is(err, job.refusal) {
		for i, state := range job.states {
			if state == omitted {
				leftOut = append(leftOut, slices.Clone(job.sorted[i].Labels))
			}
		}
		if job.refusal.Final || !slices.ContainsFunc(leftOut, func(ls model.Labels) bool { return headroom(ls) > 0 }) {
			err = nil
		}
	}
	if !job.stillInUse {
		w.writes.put(job, cap(job.sorted)*bytesPerSeries)
	}
	return leftOut, err
}

// A seriesLimiter decides which new series may be created, as limits.Limiter does.
type seriesLimiter interface {
	Series(ctx context.Context, t *tenant.Tenant, fresh []model.Series) (allowed []byte, _ *limits.Refusal)
}

// A derivedQuota is the seriesLimiter of one call of Write. It asks for the series with the most headroom first.
type derivedQuota struct {
	limiter  *limits.Limiter
	headroom func(model.Labels) int
}

func (q *derivedQuota) Series(ctx context.Context, t *tenant.Tenant, fresh []model.Series) ([]byte, *limits.Refusal) {
	if t.Settings.MaxSeries == 0 {
		return nil, nil
	}
	byHeadroom := map[int][]int{}
	for i := range fresh {
		headroom := q.headroom(fresh[i].Labels)
		byHeadroom[headroom] = append(byHeadroom[headroom], i)
	}
	allowed := make([]byte, len(fresh))
	for _, headroom := range slices.Backward(slices.Sorted(maps.Keys(byHeadroom))) {
		positions := byHeadroom[headroom]
		asked := make([]model.Series, len(positions))
		for n, i := range positions {
			asked[n] = fresh[i]
		}
		for n, yes := range q.limiter.SeriesWithHeadroom(ctx, t, asked, headroom) {
			allowed[positions[n]] = yes
		}
	}
	return allowed, &limits.Refusal{Reason: limits.MaxSeries, Final: true}
}

// A write is the state of one request's delivery to its partitions. It is pooled, and keeps its buffers.
type write struct {
	sorter
	// keeper is nil if the sorter always has its series.
	keeper  seriesKeeper
	request forward.Request
	tenant  *tenant.Tenant
	sender  model.SenderTag
	// source is that of a live request, as batch.Stamp has it.
	source uint32
	// hasVariants says that the series have variants, and that the leaders are to judge them.
	hasVariants bool
	// stamp is encoded, and goes before each batch.
	stamp []byte
	// stillInUse says that the write timed out and the forwarder may still be reading it, so it must not go back to
	// its pool.
	stillInUse bool
	// mayPause has deliver return ErrPaused, once. The write is then paused until awaitAcks is called.
	mayPause, paused bool
	class            forward.Class

	items   []forward.Item // Tag is the position in spans
	spans   []span
	states  []state // beside sorted
	encoded []byte

	outgoing []*forward.Item
	scratch  []model.Series
	unknown  []int

	// refusal says why some series were left out; the others were stored.
	refusal *limits.Refusal
	// estimate has the limits that final refusals took to be reached.
	estimate limits.Estimate
	// leftOut counts their points.
	leftOut Written
	// warning is as in Written.
	warning string
	// rivalry, unless empty, names a series that has several writers, and how they differ.
	rivalry string
	// rivalled and repeated are what answers must warn of, if they name any metric.
	rivalled, repeated tenant.Rejection
	// created counts the series that were sent with their labels.
	created int
}

// A seriesKeeper may take away a write's series while its batches are under way.
type seriesKeeper interface {
	shed()
	// restore brings them back as they were, if they are gone.
	restore(context.Context) error
	// stall is called before a live write is sent to a partition that lags by so much. It may refuse the write.
	stall(lag time.Duration) error
}

// A span is the part of sorted that one batch was made from.
type span struct{ start, end int }

type state byte

const (
	idOnly     state = iota // sent as an ID
	withLabels              // sent with its labels
	omitted
)

// write sorts series by partition and delivers them. New series need the consent of the limiter, unless that is nil.
// The error is errStale if the tenant has been resharded, and a *limits.Refusal if a limit or an outage was the cause.
func (w *Writer) write(ctx context.Context, job *write, t *tenant.Tenant, class forward.Class, sender model.SenderTag, batch []model.Series, limiter seriesLimiter) error {
	job.sortWithVariants(model.NewHasher(t.Seed(w.seed), t.ID), t.Layout, batch, job.hasVariants)
	if job.sender = sender; class != forward.Backfill {
		job.sender = sender.For(job.sorted)
	}
	if lag := w.forwarder.Lag(job.partitions); lag > 0 && class == forward.Live && job.keeper != nil {
		if err := job.keeper.stall(lag); err != nil {
			return err
		}
	}
	return w.deliver(ctx, job, t, class, limiter)
}

// deliver sends the batches of a sorted write, and sends again those that a leader returns, until none is left.
// Failovers do not show here, because the forwarder retries those itself.
func (w *Writer) deliver(ctx context.Context, job *write, t *tenant.Tenant, class forward.Class, limiter seriesLimiter) error {
	job.stamp = w.appendStamp(job.stamp[:0], t, class, job.source)
	job.begin(t)
	w.forwarder.Open(&job.request, class)
	if job.class = class; job.keeper != nil {
		job.keeper.shed()
	}
	job.request.Send(job.outgoing)
	if job.mayPause {
		job.mayPause, job.paused = false, true
		return ErrPaused
	}
	return w.awaitAcks(ctx, job, limiter)
}

// awaitAcks is the part of deliver that follows the first sending.
func (w *Writer) awaitAcks(ctx context.Context, job *write, limiter seriesLimiter) error {
	job.paused = false
	defer func() { job.stillInUse = !job.request.Close() }()
	var failure error
	for ; ; job.request.Send(job.outgoing) {
		job.outgoing = job.outgoing[:0]
		returned, err := job.request.Wait(ctx)
		switch {
		case err != nil:
			return limits.Refuse(limits.Unavailable, time.Second, "%v", err)
		case len(returned) == 0 && failure == nil && job.refusal != nil:
			return w.confirmRefusal(ctx, job)
		case len(returned) == 0:
			return failure
		case job.keeper != nil:
			if err := job.keeper.restore(ctx); err != nil {
				return err
			}
		}
		var throttled string
		for _, item := range returned {
			if item.Ack.Outcome == forward.Apart {
				job.noteRivalry(item)
			}
			switch ack := &item.Ack; ack.Outcome {
			case forward.StaleLayout:
				failure = errStale
			case forward.Malformed:
				failure = cmp.Or(failure, decode.Invalid(fmt.Errorf("partition %d cannot store the write: %s", item.Partition, ack.Detail)))
			case forward.Outdated:
				return limits.Refuse(limits.Unavailable, time.Second, "%s", ack.Detail)
			case forward.Overtaken:
				return limits.Refuse(limits.Unavailable, time.Second, "some of its points were deleted while this request was held up; send it again if they are to be kept")
			case forward.Conflict:
				job.noteConflicts(item)
			case forward.SecondWriter:
				job.refuseRivalInV11(item)
			case forward.Repeated:
				job.noteRepeats(item)
			case forward.Uncompared:
				job.refuse(limits.Refuse(limits.Uncompared, 5*time.Second, "%s", ack.Detail))
			case forward.Throttled:
				if job.class == forward.Backfill && ack.NeedsLostBlock() {
					// A restore has thousands of such requests, and must not wait out each.
					job.refuse(limits.Refuse(client.LostBlockReason, 5*time.Second, "%s", ack.Detail))
					continue
				}
				throttled = ack.Detail
				job.outgoing = append(job.outgoing, item)
			}
		}
		w.spareMoved(ctx, job, returned)
		job.resolveUnknown(ctx, returned, limiter)
		if throttled != "" && !forward.Pause(ctx) {
			return limits.Refuse(limits.Overload, 5*time.Second, "%s", throttled)
		}
	}
}

// confirmRefusal returns the refusal of a write that has ended. It stays final only if it does not rest on an estimate.
func (w *Writer) confirmRefusal(ctx context.Context, job *write) *limits.Refusal {
	if job.refusal.Final {
		job.refusal = cmp.Or(w.limiter.Confirm(ctx, job.tenant, job.estimate), job.refusal)
	}
	return job.refusal
}

// appendStamp appends what tells a leader which tenant of the name a batch is for.
func (w *Writer) appendStamp(dst []byte, t *tenant.Tenant, class forward.Class, source uint32) []byte {
	stamp := batch.Stamp{Generation: t.Generation, Source: source, Epoch: t.Epoch()}
	if class != forward.Derived {
		stamp.Gap = t.GapTerm()
		stamp.Revision, stamp.ReplicaLabel = t.Revision, forward.SumOf(&t.Settings, w.version())
	}
	return stamp.Append(dst)
}

// begin splits the sorted series into batches, and encodes them without labels.
func (job *write) begin(t *tenant.Tenant) {
	job.tenant = t
	job.refusal, job.estimate, job.warning, job.rivalry = nil, limits.Estimate{}, "", ""
	job.leftOut, job.rivalled, job.repeated = Written{}, tenant.Rejection{}, tenant.Rejection{}
	job.items = job.items[:0]
	job.spans = job.spans[:0]
	job.encoded = job.encoded[:0]
	job.outgoing = job.outgoing[:0]
	job.states = slices.Grow(job.states[:0], len(job.sorted))[:len(job.sorted)]
	clear(job.states)
	next := 0
	for _, p := range job.partitions {
		for next < int(job.ends[p]) {
			start := next
			for size := 0; next < int(job.ends[p]); next++ {
				size += maxEncodedSize(&job.sorted[next])
				if size > maxBatchBytes && next > start {
					break
				}
			}
			job.items = append(job.items, forward.Item{Partition: p, Tag: len(job.spans)})
			job.spans = append(job.spans, span{start, next})
		}
	}
	for i := range job.items {
		span := job.spans[i]
		job.send(&job.items[i], job.sorted[span.start:span.end], false)
	}
}

func maxEncodedSize(s *model.Series) int {
	size := 32 + len(s.Labels) + 12*len(s.Points)
	for _, h := range s.Histograms {
		size += 8 + len(h.Data)
	}
	return size
}

// encode makes an item's batch again, according to the current states of its series, and adds the item to outgoing. If all
// its series are omitted, there is nothing to send.
func (job *write) encode(item *forward.Item) {
	job.scratch = job.scratch[:0]
	for i := job.spans[item.Tag].start; i < job.spans[item.Tag].end; i++ {
		if job.states[i] != omitted {
			job.scratch = append(job.scratch, job.sorted[i])
		}
		if job.states[i] == idOnly {
			job.scratch[len(job.scratch)-1].Labels = nil
		}
	}
	if len(job.scratch) > 0 {
		job.send(item, job.scratch, true)
	}
}

// send gives an item its batch, and adds it to outgoing.
func (job *write) send(item *forward.Item, series []model.Series, labelled bool) {
	size := len(job.stamp) + len(job.tenant.ID) + maxHeaderBytes
	for i := range series {
		size += maxEncodedSize(&series[i])
		if !labelled {
			size -= len(series[i].Labels)
		}
	}
	encode := batch.AppendWithoutLabels
	if labelled {
		encode = batch.Append
	}
	job.encoded = codec.Chunk(job.encoded, size)
	start := len(job.encoded)
	job.encoded = append(job.encoded, job.stamp...)
	job.encoded = encode(job.encoded, job.tenant.ID, job.tenant.Layout.ShardSize(), job.sender, series)
	item.Batch = job.encoded[start:]
	if job.hasVariants {
		job.addVariants(item, labelled)
	}
	job.outgoing = append(job.outgoing, item)
}

// addVariants gives an item the variants of its series. Only a batch that is made again can lack some of its span.
func (job *write) addVariants(item *forward.Item, isMadeAgain bool) {
	const bytesPerVariant = 9
	span := job.spans[item.Tag]
	job.encoded = codec.Chunk(job.encoded, bytesPerVariant*(span.end-span.start))
	start := len(job.encoded)
	for from := span.start; from < span.end; {
		to := span.end
		if isMadeAgain {
			if n := slices.Index(job.states[from:to], omitted); n >= 0 {
				to = from + n
			}
		}
		job.encoded, from = job.variants.Append(job.encoded, from, to), to+1
	}
	item.Variants = job.encoded[start:]
}

// resolveUnknown deals with the series that leaders did not know. Each one is either sent again with its labels, or,
// if the tenant's limits or the leader's memory do not allow it, left out.
func (job *write) resolveUnknown(ctx context.Context, returned []*forward.Item, limiter seriesLimiter) {
	job.unknown = job.unknown[:0]
	for _, item := range returned {
		if v := item.Ack.Outcome; v != forward.UnknownSeries && v != forward.NoMemory {
			continue
		}
		first := len(job.unknown)
		job.unknown = job.locate(job.unknown, item)
		if item.Ack.NeedsOnlyLabels() {
			for _, i := range job.unknown[first:] {
				job.states[i] = withLabels
			}
			job.unknown = job.unknown[:first]
		} else if item.Ack.Outcome == forward.NoMemory {
			job.omit(job.unknown[first:], &limits.Refusal{Reason: limits.Memory, Detail: item.Ack.Detail, RetryAfter: 10 * time.Second})
			job.unknown = job.unknown[:first]
		}
	}
	job.scratch = job.scratch[:0]
	for _, i := range job.unknown {
		job.states[i] = withLabels
		job.scratch = append(job.scratch, job.sorted[i])
	}
	if limiter != nil && len(job.unknown) > 0 {
		allowed, refusal := limiter.Series(ctx, job.tenant, job.scratch)
		if refusal != nil {
			job.estimate.Add(refusal.Estimate)
		}
		for n, yes := range allowed {
			if yes == 0 {
				job.omit(job.unknown[n:n+1], refusal)
			}
		}
	}
	for _, item := range returned {
		if v := item.Ack.Outcome; v == forward.UnknownSeries || v == forward.NoMemory {
			job.encode(item)
		}
	}
	for _, i := range job.unknown {
		if job.states[i] == withLabels {
			job.created++
		}
	}
}

// locate appends the positions in sorted of the series that an item's ack names. The ack counts positions in the
// batch, which lacks the omitted series.
func (job *write) locate(dst []int, item *forward.Item) []int {
	named := item.Ack.Series
	position := 0
	for i := job.spans[item.Tag].start; i < job.spans[item.Tag].end && len(named) > 0; i++ {
		if job.states[i] == omitted {
			continue
		}
		if named[0] == position {
			dst = append(dst, i)
			named = named[1:]
		}
		position++
	}
	return dst
}

// omitted describes the series that were left out, and that a retry might still create.
func (job *write) omitted() (patterns watermark.Patterns) {
	for i, state := range job.states {
		if state == omitted && !job.tenant.Settings.Rejects(job.sorted[i].Labels.Get(model.MetricName)) {
			patterns = patterns.With(job.sorted[i].Labels.WithoutHalf())
		}
	}
	return patterns
}

// omit leaves series out of the write.
func (job *write) omit(positions []int, why *limits.Refusal) {
	for _, i := range positions {
		job.states[i] = omitted
		job.leftOut.count(&job.sorted[i])
	}
	job.refuse(why)
}

// refuse notes why some points were left out. If there are several reasons, one that asks for a retry is reported
// rather than a final one, so that no point is dropped that could still be stored. Of those, limits.Uncompared comes
// last, because it tells the watermark that no point is missing.
func (job *write) refuse(why *limits.Refusal) {
	if job.refusal == nil || (!why.Final && (job.refusal.Final || job.refusal.Reason == limits.Uncompared)) {
		job.refusal = why
	}
}
