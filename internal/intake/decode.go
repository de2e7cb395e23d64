package intake

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/partition/exemplars"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// maxPartBytes is how many bytes of a request's labels are stored at a time, on a node that has the memory.
const maxPartBytes = 32 << 20

// decode waits for a processor, and fills the job's builder from the body.
func (in *Intake) decode(ctx context.Context, body *decode.Body, j *job, r *request) error {
	ctx, cancel := in.boundQueueing(ctx, r)
	defer cancel()
	wait := r.queued + scheduler.MaxWriteWait - in.clock.Mono()
	err := in.decompress(ctx, body, j, r, wait, func(plain []byte) error {
		err := in.build(plain, j, r)
		if err == nil {
			in.findRenamed(plain, j, r)
			r.findAddedTags(plain, j)
		}
		return err
	})
	if err == nil && len(r.firstTries) > 0 {
		err = in.decodeAsFirstTry(ctx, body, j, r)
	}
	if err == nil {
		j.keepBody(body, r)
	}
	return err
}

// decodeAsFirstTry decodes a request again, if it is the retry of one that was named by former settings.
func (in *Intake) decodeAsFirstTry(ctx context.Context, body *decode.Body, j *job, r *request) error {
	former, repeats, err := in.findFirstTry(ctx, r)
	if len(repeats) > 0 {
		in.leaveOutRepeats(j, r, repeats)
	}
	if former == nil {
		return err
	}
	r.tenant, r.endings, r.formerIDs, r.sent = r.tenant.WithNaming(*former), nil, nil, nil
	return in.decompress(ctx, body, j, r, r.deadline-in.clock.Mono(), func(plain []byte) error { return in.build(plain, j, r) })
}

// decompress waits for a processor, for so long at most, and keeps it until use has dealt with the decompressed body.
func (in *Intake) decompress(ctx context.Context, body *decode.Body, j *job, r *request, wait time.Duration, use func(plain []byte) error) error {
	decoding, err := in.scheduler.BeginDecoding(ctx, r.tenant.Writer(r.Backfill), wait)
	if err != nil {
		return in.overloaded(r)
	}
	defer decoding.End()
	expected := body.Expected(r.Encoding)
	// Thousands may wait for a processor. If each had a workspace meanwhile, the pool would keep as many, all of them cold.
	if j.workspace == nil {
		in.borrowWorkspace(j, expected)
	}
	// Few decompress at a time, so all but large requests share a pool. A buffer that outgrew the pool of its request's
	// expected size would be lost to the next such request.
	const shared = 1 << 20
	decompressor := in.decompressors.get(max(expected, shared))
	defer func() { in.decompressors.put(decompressor, max(decompressor.Size()/2, shared)) }()
	j.largest = max(j.largest, expected)
	plain, err := decompressor.Decompress(body, r.Encoding, j.reserve)
	if err != nil {
		return decode.Invalid(err)
	}
	return use(plain)
}

// decodeNextPart waits for a processor, and replaces the series in the job's builder by the request's next ones.
func (in *Intake) decodeNextPart(ctx context.Context, j *job, r *request) error {
	decoding, err := in.scheduler.BeginDecoding(ctx, r.tenant.Writer(r.Backfill), r.deadline-in.clock.Mono())
	if err != nil {
		return in.overloaded(r)
	}
	defer decoding.End()
	if err := j.builder.NextPart(); err != nil {
		return err
	}
	return in.reserveToStore(j, r, 0)
}

// build fills the job's builder. A request that is too large for the node, or for what its series leave of it, is taken
// in parts. That is the second choice, since the body must then stay in memory beside each part.
func (in *Intake) build(plain []byte, j *job, r *request) error {
	j.mayShrink = true
	err := in.buildFirstPart(plain, j, r, 0)
	if j.mayShrink = false; err == nil || !j.outgrown {
		return err
	}
	// Storing a part takes twice its size. A body that leaves no room for one needs the pool's overdraft.
	const leastPartSize = 256 << 10
	return in.buildFirstPart(plain, j, r, max(leastPartSize, (int(in.memory.Writes.MostNow())-requestOverhead-len(plain))/3))
}

// buildFirstPart takes a partSize as in decode.Rules.
func (in *Intake) buildFirstPart(plain []byte, j *job, r *request, partSize int) error {
	j.base = len(plain)
	// Small buffers that come from the pool are free, or every small write would be charged for the largest before it.
	free := j.builder.Capacity()
	if free > maxFreeBufferBytes {
		free = 0
	}
	j.kept.rules = in.rulesFor(r, j.reserve)
	j.kept.rules.PartSize = partSize
	if r.Datadog && !r.Verbatim && j.kept.rules.Filter != nil {
		j.kept.rules.Filter = &hostFilter{rules: in.containment.Filter(r.tenant), tenant: r.tenant, spelling: j.kept.rules}
	}
	err := j.builder.Decode(r.Decoder, plain, j.kept.rules)
	j.largest = max(j.largest, j.builder.Size()/4, j.builder.Capacity()/8)
	if err != nil {
		return decode.Invalid(err)
	}
	r.warning = cmp.Or(j.builder.Warning(), j.builder.Unnormalized)
	r.MayDrop = r.MayDrop || (r.Anonymous && j.builder.NamesSDK)
	if metadata := j.builder.Metadata; len(metadata) > 0 {
		r.newMetadata += in.metadata.Note(r.tenant, metadata)
	}
	if !j.builder.HasMoreParts() {
		j.base = 0
	}
	return in.reserveToStore(j, r, free)
}

// reserveToStore resizes the job's reservation to what its builder's series need from now on.
func (in *Intake) reserveToStore(j *job, r *request, free int) error {
	// Sorting and encoding take about as much memory again as the decoded series.
	toStore := j.base + 2*j.builder.Size()
	// The buffers may be larger still, after dropped series or an earlier request. That is no reason to call this one
	// too large.
	buffers := min(j.builder.Capacity()-free, int(in.memory.Writes.MostNow())-requestOverhead)
	needed := requestOverhead + max(toStore, buffers)
	if len(j.builder.Exemplars) > 0 {
		// The messages that will carry them must not keep the request out for good, so they count for no more than half of
		// what it leaves of a share. It then holds half a share, and so only a few requests at a time are counted short.
		left := int(budget.Share(in.memory.Writes.Size(), 0)) - needed
		needed += min(exemplars.MemoryToStore(r.tenant, j.builder.Exemplars), max(0, left/2))
	}
	return j.resize(needed)
}

// heldUpFor returns how long ago a request reached the machine, if that is long, as after a pause of the node. What has no
// time of its own is dated by that, or it would pass for newer than what its sender has written elsewhere meanwhile.
func (in *Intake) heldUpFor(r *request) time.Duration {
	// The kernel's times are too coarse to order requests that follow each other closely.
	const least = time.Second
	if held := in.clock.Mono() - r.reached; r.reached != 0 && held > least {
		return held
	}
	return 0
}

func (in *Intake) rulesFor(r *request, reserve decode.Reserve) decode.Rules {
	now := in.now().UnixMilli()
	s := &r.tenant.Settings
	// When the wall clock jumps, the heartbeat sender's time does not follow at once. The jump may be a correction,
	// and only points that agree with the new time can show that, so points are accepted by either time.
	wall := in.clock.Now().UnixMilli()
	expired := in.ago(s.Retention())
	r.lacksCutoff = expired == math.MinInt64
	oldest := min(expired, wall-s.Retention().Milliseconds())
	oldest = max(oldest, now-tenant.MaxRetentionDays*24*time.Hour.Milliseconds()) // A new node has no cutoff yet.
	replicaLabel := s.HAReplicaLabel
	if r.RuleOutput {
		replicaLabel = "" // A rule is no half of a pair.
	}
	return decode.Rules{
		MinT: oldest, MaxT: max(now, wall) + limits.MaxAhead.Milliseconds(), Now: now - in.heldUpFor(r).Milliseconds(),
		MaxLabels: s.MaxLabelsPerSeries, MaxLabelBytes: s.MaxLabelBytes, ReplicaLabel: replicaLabel,
		ScopeLabels: s.OTLPScopeLabels, ScopeVersions: s.OTLPScopeVersionLabel, BucketLabel: s.InfluxBucketLabel,
		HostTags: s.DatadogHostTags, Learned: r.tenant.Learned, NormalizeDatadog: s.DatadogNormalizeNames, TagKeys: r.tenant.TagKeys,
		Reserve: reserve, Verbatim: r.Verbatim, JudgesWriters: !r.Backfill, HistogramsByNumber: in.version().WritesV11(),
		Filter: in.filterFor(r.tenant), Translation: decode.TranslationOf(r.tenant),
		PartBytes: min(maxPartBytes, int(in.memory.Writes.Most())/4),
	}
}
