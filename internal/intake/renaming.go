package intake

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// When a setting renames a tenant's series, the former ones would count beside the new for five minutes, and sums would
// double. Stored labels do not say which series became which, but a request does: read by the former settings, it gives
// the former names. So while a renaming is under way, each live request ends those series at the time of its own points.

// findRenamed sets r.endings and r.firstTries. It keeps no more of them than one part of a request may have.
func (in *Intake) findRenamed(plain []byte, j *job, r *request) {
	now := j.kept.rules.Now
	isUnderWay := func(renaming tenant.Renaming) bool { return renaming.IsUnderWay(now) }
	if r.Backfill || !slices.ContainsFunc(r.tenant.Renamings, isUnderWay) {
		return
	}
	var b decode.Builder
	defer b.Close()
	each := func(t *tenant.Tenant, visit func(*model.Series)) error {
		rules := in.rulesFor(&request{Request: r.Request, tenant: t}, nil)
		rules.Now, rules.Filter = now, nil
		err := b.Decode(r.Decoder, plain, rules)
		for ; err == nil; err = b.NextPart() {
			for i := range b.Series {
				visit(&b.Series[i])
			}
			if !b.HasMoreParts() {
				break
			}
		}
		return err
	}
	goesOn := map[xxh3.Uint128]bool{}
	hasher := model.NewHasher(r.tenant.Seed(in.writer.seed), r.Tenant)
	var ids []model.SeriesID
	if each(r.tenant, func(s *model.Series) { goesOn[xxh3.Hash128(s.Labels)], ids = true, append(ids, hasher.ID(s.Labels)) }) != nil {
		return
	}
	room := j.kept.rules.PartBytes
	for _, renaming := range r.tenant.Renamings {
		if !isUnderWay(renaming) {
			continue
		}
		// A request that the former settings refuse has begun no series under them.
		try, formerIDs := firstTry{Renaming: renaming}, []model.SeriesID(nil)
		_ = each(r.tenant.WithNaming(renaming.Former), func(s *model.Series) {
			if formerIDs = append(formerIDs, hasher.ID(s.Labels)); goesOn[xxh3.Hash128(s.Labels)] || room <= 0 || hasNoPoints(*s) {
				return
			}
			ending := endingOf(s)
			if room -= maxEncodedSize(&ending); firstTime(s) < renaming.At+fastClock {
				try.add(s, ending, len(formerIDs)-1)
			} else {
				r.endings, try.hasLaterPoints = append(r.endings, ending), true
			}
		})
		if r.noteFormerIDs(ids, formerIDs); len(ids) == len(formerIDs) {
			try.ids = ids
		}
		if len(try.series) > 0 {
			r.firstTries = append(r.firstTries, try)
		}
	}
}

// endingOf returns a stale marker in the place of a series' first point.
func endingOf(s *model.Series) model.Series {
	return model.Series{Labels: slices.Clone(s.Labels), Points: []model.Point{{T: firstTime(s), V: math.Float64frombits(value.StaleNaN)}}}
}

func firstTime(s *model.Series) int64 {
	at := int64(math.MaxInt64)
	for _, p := range s.Points {
		at = min(at, p.T)
	}
	for _, h := range s.Histograms {
		at = min(at, h.T)
	}
	return at
}

// endRenamed must follow the storing of a request's points, so that no series ends before its successor has begun. The
// request holds the watermark until then, so rules see both or neither.
func (in *Intake) endRenamed(ctx context.Context, r *request, endings []model.Series) error {
	if len(endings) == 0 {
		return nil
	}
	r.Task.StepAside()
	ctx, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	defer cancel()
	err := in.writer.write(ctx, new(write), r.tenant, forward.Derived, 0, endings, noNewSeries{})
	if refusal, ok := errors.AsType[*limits.Refusal](err); err == nil || (ok && (refusal.Final || refusal.Reason == limits.Memory)) {
		return nil // Only series that do not exist were left out.
	}
	return limits.Refuse(limits.Unavailable, time.Second, "the series that a change of settings or of host tags has renamed cannot be ended just now: %v", err)
}

// noNewSeries is a seriesLimiter that lets none be created.
type noNewSeries struct{}

func (noNewSeries) Series(_ context.Context, _ *tenant.Tenant, fresh []model.Series) ([]byte, *limits.Refusal) {
	return make([]byte, len(fresh)), &limits.Refusal{Reason: limits.MaxSeries, Final: true}
}
