package intake

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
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
// the former names. So each live request from around a renaming, however late it comes, ends those series at the time of its own points.

// findRenamed sets r.endings. It keeps no more of them than one part of a request may have.
func (in *Intake) findRenamed(plain []byte, j *job, r *request) {
	now := j.kept.rules.Now
	isUnderWay := func(renaming tenant.Renaming) bool {
		return renaming.IsUnderWay(now) || (len(j.builder.Series) > 0 && renaming.Concerns(j.builder.Oldest))
	}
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
		first := len(r.endings)
		// A request that the former settings refuse has begun no series under them.
		var formerIDs []model.SeriesID
		_ = each(r.tenant.WithNaming(renaming.Former), func(s *model.Series) {
			formerIDs = append(formerIDs, hasher.ID(s.Labels))
			if !goesOn[xxh3.Hash128(s.Labels)] && room > 0 && len(s.Points)+len(s.Histograms) > 0 {
				r.endings = append(r.endings, endingOf(s))
				room -= maxEncodedSize(&r.endings[len(r.endings)-1])
			}
		})
		r.noteFormerIDs(ids, formerIDs)
		if own := r.endings[first:]; slices.ContainsFunc(own, func(s model.Series) bool { return s.Points[0].T < renaming.At+fastClock }) {
			r.firstTries = append(r.firstTries, firstTry{renaming.Former, slices.Clip(own)})
		}
	}
}

// fastClock is by how many milliseconds a request that was sent before a change may be dated after it.
const fastClock = 60_000

// A firstTry is what a request would have stored if it has been sent before, under a former naming.
type firstTry struct {
	naming tenant.Naming
	// series have the times of their first points.
	series []model.Series
}

// findFirstTry returns the naming under which some of a request is stored already, or nil. Its retry must go by that, or its
// deltas would count twice, and its gauges beside their former selves.
func (in *Intake) findFirstTry(ctx context.Context, r *request) (*tenant.Naming, error) {
	for _, try := range r.firstTries {
		minT, maxT, times := int64(math.MaxInt64), int64(math.MinInt64), map[string][]int64{}
		for _, s := range try.series {
			at, name := s.Points[0].T, string(s.Labels.WithoutHalf())
			minT, maxT, times[name] = min(minT, at), max(maxT, at), append(times[name], at)
		}
		stored, err := in.readStored(ctx, r, minT, maxT, selectorOf(try.series)...)
		if err != nil {
			return nil, limits.Refuse(limits.Unavailable, time.Second, "the naming of series has changed, and this node cannot see just now whether the request is a retry")
		}
		for _, s := range stored {
			if slices.ContainsFunc(s.Points, func(p model.Point) bool {
				return !value.IsStaleNaN(p.V) && slices.Contains(times[string(s.Labels)], p.T)
			}) {
				return &try.naming, nil
			}
		}
	}
	return nil, nil
}

// selectorOf selects some series by their metrics, and by the labels that they all have.
func selectorOf(series []model.Series) []*labels.Matcher {
	metrics := map[string]bool{}
	for _, s := range series {
		metrics[string(s.Labels.Get(model.MetricName))] = true
	}
	selector := []*labels.Matcher{matchAny(model.MetricName, slices.Collect(maps.Keys(metrics)))}
	for name, text := range series[0].Labels.WithoutHalf().All() {
		differs := func(s model.Series) bool { return !bytes.Equal(s.Labels.Get(string(name)), text) }
		if string(name) != model.MetricName && !slices.ContainsFunc(series, differs) {
			selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, string(name), string(text)))
		}
	}
	return selector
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
