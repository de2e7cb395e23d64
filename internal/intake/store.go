package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/scheduler"
)

// store applies the tenant's limits to what the job's builder has, and stores its points and exemplars.
func (in *Intake) store(ctx context.Context, j *job, r *request) (Written, error) {
	b := &j.builder
	if err := in.checkTime(b, r); err != nil {
		return Written{}, limits.Refuse(limits.Unavailable, time.Second, "%v", err)
	}
	if err := in.deferExpired(b, r); err != nil {
		return Written{}, err
	}
	if err := in.deferFuture(b, r); err != nil {
		return Written{}, err
	}
	// A cap bounds the series that run at one time, and history that is older than any of those takes none of its room.
	if r.Backfill && r.tenant.Settings.CapsSeries() && b.Newest < in.now().Add(-limits.SeriesIdle).UnixMilli() {
		r.tenant = new(*r.tenant)
		r.tenant.Settings.MaxSeriesPerMetric, r.tenant.Settings.SeriesBudgets = 0, nil
	}
	if cost := b.Cost() + r.newMetadata; cost > 0 {
		if refusal := in.limiter.Points(r.tenant, b.Series, cost, r.Backfill); refusal != nil {
			return Written{}, refusal
		}
	}
	return in.storeParts(ctx, j, r)
}

// storeParts stores the builder's series, and then those of the request's further parts. A part that leaves some series
// out does not stop the rest.
func (in *Intake) storeParts(ctx context.Context, j *job, r *request) (all Written, _ error) {
	var final, limited, uncompared, noMemory error
	j.covered, j.overLimit = false, nil
	for {
		if !j.paused {
			in.noteFlush(r, &j.builder)
		}
		written, err := in.storePart(ctx, j, r)
		all.add(written)
		switch refusal, refused := errors.AsType[*limits.Refusal](err); {
		case err == nil || IsFinal(err):
			final = cmp.Or(final, err)
		case !refused:
			return Written{}, err
		case limitsSeries(refusal):
			limited = err
		case refusal.Reason == limits.Uncompared:
			uncompared = err
		case refusal.Reason == limits.Memory && refusal == j.refusal:
			noMemory = err
		default:
			return Written{}, err
		}
		if err := in.endRestamped(ctx, r); err != nil {
			return Written{}, err
		}
		if err := in.endUnannounced(ctx, r); err != nil {
			return Written{}, err
		}
		if !j.builder.HasMoreParts() {
			break
		}
		if err := in.decodeNextPart(ctx, j, r); err != nil {
			return Written{}, err
		}
	}
	if noMemory != nil {
		return Written{}, noMemory
	}
	// No limit refuses the successor of a running series, so those have all begun.
	if err := in.endRenamed(ctx, r, r.endings); err != nil {
		return Written{}, err
	}
	if limited != nil {
		r.noteLeftOut(j.overLimit)
		return Written{}, limited
	}
	if uncompared != nil {
		return Written{}, uncompared
	}
	all.Dropped = j.builder.Dropped
	all.SkippedStrings = j.builder.SkippedStrings
	return all, final
}

func limitsSeries(refusal *limits.Refusal) bool {
	switch refusal.Reason {
	case limits.MaxSeries, limits.MaxNewSeries:
		return true
	case limits.MaxSeriesPerMetric, limits.SeriesBudgets:
		return !refusal.Final
	}
	return false
}

// storePart stores the series and exemplars that the job's builder has.
func (in *Intake) storePart(ctx context.Context, j *job, r *request) (Written, error) {
	b := &j.builder
	j.created = 0
	if len(b.Series) == 0 && !j.paused {
		if err := in.confirmSettings(ctx, r, in.restsOnSettings(b, r)); err != nil {
			return Written{}, err
		}
		if err := in.checkSettingsOfExemplars(ctx, b, r); err != nil {
			return Written{}, err
		}
		stored, err := in.storeExemplars(ctx, b, r)
		return Written{Exemplars: stored}, cmp.Or(err, b.Invalid())
	}
	if !j.paused {
		if err := in.bindRetention(ctx, r, b.Oldest); err != nil {
			return Written{}, err
		}
	}
	var leftOut error
	stored, err := in.storeWithExemplars(ctx, b, r, func() error {
		err := in.storePoints(ctx, j, r)
		if j.created > 0 {
			j.permit.Charge(time.Duration(j.created) * scheduler.CostPerNewSeries)
		}
		refusal, refused := errors.AsType[*limits.Refusal](err)
		if err != nil && !(refused && refusal.Final) {
			return err
		}
		leftOut = err
		if err := in.noteDoubts(ctx, r, j); err != nil {
			return err
		}
		rejected := refused && slices.Contains(j.states, omitted)
		if err := in.confirmSettings(ctx, r, in.restsOnSettings(b, r) || rejected); err != nil || !rejected {
			return err
		}
		return in.noteRejection(ctx, r, &j.write)
	})
	if err != nil {
		return Written{}, err
	}
	written := Written{
		Points: b.Points - j.leftOut.Points, Histograms: b.Histograms - j.leftOut.Histograms, Exemplars: stored,
		Warning: j.warning, Conflicting: j.leftOut.Conflicting,
	}
	if leftOut != nil {
		written.Rejected = j.omittedPoints()
	}
	if invalid := b.Invalid(); invalid != nil && leftOut != nil {
		// A sender that always has a bad series must still hear of its other losses.
		return written, fmt.Errorf("%w. Also, %v", invalid, leftOut)
	}
	return written, cmp.Or(b.Invalid(), leftOut)
}

// storePoints writes the decoded series to their partitions. If the tenant is resharded meanwhile, it fetches the new layout
// and writes all of them again.
func (in *Intake) storePoints(ctx context.Context, j *job, r *request) error {
	if !j.paused {
		in.beginStoring(ctx, j, r)
	}
	defer func() {
		if !j.paused {
			r.storing.release()
			// The job is pooled, and must not keep the request alive.
			j.request.Sender, j.request.Task, j.shedder, j.mayPause = nil, nil, shedder{}, false
		}
	}()
	for ctx = r.storing; ; {
		err := in.writeSeries(ctx, j, r)
		if refusal, ok := errors.AsType[*limits.Refusal](err); !r.Backfill && (err == nil || (ok && refusal.Final)) {
			return cmp.Or(in.writer.tellFormerPartitions(ctx, &j.write, in.heartbeats.Now()), err)
		}
		if refusal, ok := errors.AsType[*limits.Refusal](err); ok && limitsSeries(refusal) {
			j.overLimit = j.overLimit.With(j.omitted()...)
		}
		if !errors.Is(err, errStale) {
			return err
		}
		resharded, err := in.writer.awaitResharded(ctx, r.tenant)
		if err != nil {
			return err
		}
		r.tenant = resharded
		r.exempt()
		in.beginAgain(r, &j.builder)
	}
}

// beginStoring sets r.storing, and ties the job's write to its request.
func (in *Intake) beginStoring(ctx context.Context, j *job, r *request) {
	if r.Pause != nil && r.storing == nil {
		r.storing = &r.Pause.first
	} else {
		r.storing = new(storing)
	}
	r.storing.start(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	r.storing.cancelIfGone, r.storing.reached = r.CancelIfGone, r.reached
	j.shedder, j.keeper = shedder{in, j, r}, &j.shedder
	j.request.Sender, j.request.Task, j.mayPause = r.storing, r.Task, r.mayPause(j)
	j.hasVariants = j.builder.HasVariants && !r.Backfill
	if !j.covered {
		// A retry is known by its first series.
		r.notePoints(&j.builder)
		j.covered = true
	}
}

// writeSeries writes the decoded series by the layout that the request has.
func (in *Intake) writeSeries(ctx context.Context, j *job, r *request) error {
	if j.paused {
		return in.writer.awaitAcks(ctx, &j.write, in.limiterOf(r))
	}
	if err := in.awaitAside(ctx, j, r); err != nil {
		return limits.Refuse(limits.Unavailable, time.Second, "%v", err)
	}
	if err := in.keepRivalsApart(ctx, j, r); err != nil {
		return err
	}
	class := forward.Live
	if r.Backfill {
		class = forward.Backfill
	}
	j.write.source = r.source()
	sender := in.senderTag(r, j.builder.Newest)
	return in.writer.write(ctx, &j.write, r.tenant, class, sender, j.builder.Series, in.limiterOf(r))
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
