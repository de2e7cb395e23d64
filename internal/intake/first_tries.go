package intake

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A request with points from before a renaming may be a retry. It may also repeat one old line among new ones, or be the history
// of another sender that the former names did not tell apart. Only the stored series show which:
//   - A retry goes by the former names, or its deltas would count twice, and its gauges beside their former selves.
//   - Any other request goes by the present names, without the lines that the former ones have already.
//   - No former series is ended amid its own points, or by a series that has run beside it.

const (
	// fastClock is by how many milliseconds a request that was sent before a change may be dated after it.
	fastClock = 60_000
	// The former series of an old request are read for so long around its points. A request of many targets selects far more
	// series than it has, and goes only as far as a point counts.
	reachOfOneTarget, reachOfMany = 60 * 60_000, 5 * 60_000
)

// A firstTry is what a request would have stored if it has been sent before, under a former naming.
type firstTry struct {
	tenant.Renaming
	// series are those that begin early enough, and hasLaterPoints says that there are others.
	series         []formerSeries
	hasLaterPoints bool
	// ids are the request's present ones, by position. They are nil if the two namings make different numbers of series.
	ids []model.SeriesID
}

// A formerSeries is one of a request's, under its former name.
type formerSeries struct {
	// ending has the time of its first point, and value is that point's, if isFloat.
	ending            model.Series
	value             float64
	isFloat, isSingle bool
	position          int
}

func (s *formerSeries) time() int64 { return s.ending.Points[0].T }

func (t *firstTry) add(s *model.Series, ending model.Series, position int) {
	former := formerSeries{ending: ending, isSingle: len(s.Points)+len(s.Histograms) == 1, position: position}
	if i := slices.IndexFunc(s.Points, func(p model.Point) bool { return p.T == former.time() }); i >= 0 {
		former.value, former.isFloat = s.Points[i].V, true
	}
	t.series = append(t.series, former)
}

// findIn reports whether some stored points have one at the series' time, and whether that may be the series' own.
func (s *formerSeries) findIn(stored []model.Point) (hasTime, isSame bool) {
	i := slices.IndexFunc(stored, func(p model.Point) bool { return p.T == s.time() })
	return i >= 0, i >= 0 && (!s.isFloat || math.Float64bits(stored[i].V) == math.Float64bits(s.value))
}

// A repeat names a point of a request that is stored under a former name.
type repeat struct {
	id model.SeriesID
	t  int64
}

// findFirstTry returns the naming under which a request was first sent, if it is a retry. Otherwise it adds to r.endings, and
// returns the points to leave out.
func (in *Intake) findFirstTry(ctx context.Context, r *request) (_ *tenant.Naming, repeats map[repeat]bool, _ error) {
	hasher := model.NewHasher(r.tenant.Seed(in.writer.seed), r.Tenant)
	repeats = map[repeat]bool{}
	for _, try := range r.firstTries {
		stored, err := in.readFormer(ctx, r, &try, hasher)
		if err != nil {
			return nil, nil, limits.Refuse(limits.Unavailable, time.Second, "the naming of series has changed, and this node cannot see just now whether the request is a retry")
		}
		isRetry, endings := try.judge(stored, hasher, repeats)
		if isRetry {
			return &try.Former, nil, nil
		}
		r.endings = append(r.endings, endings...)
	}
	return nil, repeats, nil
}

// judge compares the request with what readFormer has found, and adds to repeats.
func (t *firstTry) judge(stored map[model.SeriesID][]model.Point, hasher model.Hasher, repeats map[repeat]bool) (isRetry bool, endings []model.Series) {
	var same []repeat
	var hasSame, hasUncompared, isAnothers bool
	hasNew := t.hasLaterPoints
	for _, s := range t.series {
		former, present := slices.DeleteFunc(slices.Clone(stored[hasher.ID(s.ending.Labels.WithoutHalf())]), isMarker), []model.Point(nil)
		switch hasTime, isSame := s.findIn(former); {
		case isSame:
			hasSame, hasUncompared = true, hasUncompared || !s.isFloat
			if t.ids != nil && s.isSingle {
				same = append(same, repeat{t.ids[s.position], s.time()})
			}
		case hasTime:
			isAnothers = true
		case s.time() >= t.At:
			hasNew = true
		}
		if t.ids != nil && s.time() < t.At {
			present = stored[t.ids[s.position]]
		}
		if goesOn := len(former) > 0 && former[len(former)-1].T >= min(s.time(), runningSince(present)+1); !goesOn {
			endings = append(endings, s.ending)
		}
	}
	// A delta may be another sender's of the same time, so it cannot be left out. Its former series will tell.
	isRetry = hasSame && !isAnothers && (!hasNew || hasUncompared)
	for i := 0; i < len(same) && !isAnothers; i++ {
		repeats[same[i]] = true
	}
	return isRetry, endings
}

// runningSince returns the time of a series' first point since it last ended, as it has if it was renamed and is now named back.
// If there is none, that is later than any.
func runningSince(points []model.Point) int64 {
	since := int64(math.MaxInt64 - 1)
	for i := len(points) - 1; i >= 0 && !isMarker(points[i]); i-- {
		since = points[i].T
	}
	return since
}

func isMarker(p model.Point) bool { return value.IsStaleNaN(p.V) }

// readFormer returns the points around a request's that its former series have, and as a rule its present ones.
func (in *Intake) readFormer(ctx context.Context, r *request, try *firstTry, hasher model.Hasher) (map[model.SeriesID][]model.Point, error) {
	minT, maxT := int64(math.MaxInt64), int64(math.MinInt64)
	for i := range try.series {
		minT, maxT = min(minT, try.series[i].time()), max(maxT, try.series[i].time())
	}
	selector, reach := selectorOf(try.series), int64(reachOfMany)
	if slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return model.IsTargetLabel([]byte(m.Name)) }) {
		reach = reachOfOneTarget
	}
	if minT < try.At-fastClock {
		minT -= reach
	}
	found, err := in.readStored(ctx, r, minT, min(maxT+reach, try.At+fastClock), selector...)
	stored := map[model.SeriesID][]model.Point{}
	for _, s := range found {
		stored[hasher.ID(s.Labels)] = s.Points
	}
	return stored, err
}

// selectorOf selects some series by their metrics, and by the labels that they all have.
func selectorOf(series []formerSeries) []*labels.Matcher {
	metrics := map[string]bool{}
	for _, s := range series {
		metrics[string(s.ending.Labels.Get(model.MetricName))] = true
	}
	selector := []*labels.Matcher{matchAny(model.MetricName, slices.Collect(maps.Keys(metrics)))}
	for name, text := range series[0].ending.Labels.WithoutHalf().All() {
		differs := func(s formerSeries) bool { return !bytes.Equal(s.ending.Labels.Get(string(name)), text) }
		if string(name) != model.MetricName && !slices.ContainsFunc(series, differs) {
			selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, string(name), string(text)))
		}
	}
	return selector
}

// leaveOutRepeats takes series out of the job's builder. They must not come back, so the job no longer sheds them.
func (in *Intake) leaveOutRepeats(j *job, r *request, repeats map[repeat]bool) {
	hasher := model.NewHasher(r.tenant.Seed(in.writer.seed), r.Tenant)
	j.builder.Series = slices.DeleteFunc(j.builder.Series, func(s model.Series) bool {
		return len(s.Points)+len(s.Histograms) == 1 && repeats[repeat{hasher.ID(s.Labels), firstTime(&s)}]
	})
	r.lacksRepeats = true
}
