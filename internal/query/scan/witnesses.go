package scan

import (
	"context"
	"errors"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// mostOfASmallTarget bounds the series that are fetched for each target that has no up.
const mostOfASmallTarget = 256

// fetchWitnesses fetches from some partitions what some searches for a task's series ask for. The query does not ask for those
// series, so it does not fail if they cannot be read, but notes their partitions.
func (x *execution) fetchWitnesses(
	ctx context.Context, t *Task, partitions []model.Partition, searches []shard.WitnessSearch, onlyUp bool,
) (map[pair.Target][]pair.Witness, error) {
	if len(searches) == 0 {
		return map[pair.Target][]pair.Witness{}, nil
	}
	q := &Request{Background: x.Background, Retention: x.Retention, SureTime: x.SureTime, Tasks: []Task{witnessTask(t, x.ReplicaLabel, searches, onlyUp)}}
	if !onlyUp {
		targets := map[pair.Target]bool{}
		for _, s := range searches {
			targets[s.Target] = true
		}
		q.MaxSeries = int64(mostOfASmallTarget * len(targets))
	}
	results, missing, err := x.cfg.Fetch(ctx, x.tenant, q, x.lease, partitions)
	x.unwitnessed = append(x.unwitnessed, missing...)
	if excess, ok := errors.AsType[*budget.Excess](err); ok && excess.Limit == seriesLimit {
		results = nil // The targets are not small.
	} else if err != nil {
		return nil, err
	}
	return x.decodeWitnesses(ctx, results)
}

// witnessesOfFetched returns the witnesses that the results of a task's AsHalves need. Near a resharding the coordinator
// chooses between halves, and has no shard in which to look for them.
func (x *execution) witnessesOfFetched(ctx context.Context, t *Task, halves [][]byte) (map[pair.Target][]pair.Witness, error) {
	if !t.takesInstants() && !(t.Kind == Windows && x.FollowsTargets) {
		return nil, nil
	}
	var searches []shard.WitnessSearch
	err := x.eachFetched(ctx, halves, true, func(_ context.Context, l model.Labels, s raw.Series) error {
		switch target := pair.TargetOf(l); {
		case s.Pair == nil || target.Instance == "":
		case t.Kind == Windows && s.Pair.NeedsLead(t.MinT, pair.Function{}):
			searches = append(searches, shard.WitnessSearch{Target: target, MinT: pair.Before(t.MinT, pair.History), MaxT: t.MaxT})
		case t.Kind != Windows:
			if changes := s.Pair.Changes(t.MinT); len(changes) > 0 {
				searches = append(searches, shard.WitnessSearch{Target: target, MinT: slices.Min(changes) - pair.History, MaxT: slices.Max(changes) + pair.History})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	found, err := x.fetchWitnesses(ctx, t, x.tenant.Layout.Partitions(), searches, true)
	if err != nil || t.Kind == Windows {
		return found, err
	}
	searches = slices.DeleteFunc(searches, func(s shard.WitnessSearch) bool { return found[s.Target] != nil })
	withoutUp, err := x.fetchWitnesses(ctx, t, x.tenant.Layout.Partitions(), searches, false)
	for _, s := range searches {
		found[s.Target] = withoutUp[s.Target]
	}
	return found, err
}

// witnessTask returns a task that fetches at least what some searches for a task's series ask for.
func witnessTask(t *Task, replicaLabel string, searches []shard.WitnessSearch, onlyUp bool) Task {
	task := Task{Kind: Halves, MinT: math.MaxInt64, MaxT: math.MinInt64}
	jobs, instances := map[string]bool{}, map[string]bool{}
	for _, s := range searches {
		jobs[s.Job], instances[s.Instance] = true, true
		// The history shows whether a witness begins.
		task.MinT, task.MaxT = min(task.MinT, pair.Before(s.MinT, pair.History)), max(task.MaxT, s.MaxT)
	}
	task.Matchers = slices.DeleteFunc(slices.Clone(t.Matchers), func(m *labels.Matcher) bool { return m.Name != replicaLabel })
	task.Matchers = append(task.Matchers, anyOf(pair.JobLabel, jobs), anyOf(pair.InstanceLabel, instances))
	if onlyUp {
		task.Matchers = append(task.Matchers, &labels.Matcher{Type: labels.MatchEqual, Name: model.MetricName, Value: pair.UpMetric})
	}
	return task
}

// anyOf returns a matcher of some values, or of all if those are too many.
func anyOf(name string, values map[string]bool) *labels.Matcher {
	var quoted []string
	for _, value := range slices.Sorted(maps.Keys(values)) {
		quoted = append(quoted, regexp.QuoteMeta(strings.ToValidUTF8(value, "")))
	}
	pattern := strings.Join(quoted, "|")
	if len(pattern) > MaxRegexSize/4 {
		pattern = ".*"
	}
	return &labels.Matcher{Type: labels.MatchRegexp, Name: name, Value: pattern}
}

// eachFetched visits, on a core, the series in the results of a task of the kind Halves. See raw.Share.EachPair.
func (x *execution) eachFetched(
	ctx context.Context, halves [][]byte, asPairs bool, visit func(context.Context, model.Labels, raw.Series) error,
) error {
	return x.turn(ctx, func(ctx context.Context) error {
		shares, err := raw.Divide(ctx, halves, 1)
		if err != nil {
			return err
		}
		if err := x.Grow(int64(len(shares[0])) * raw.BytesPerPart); err != nil {
			return err
		}
		each := shares[0].Each
		if asPairs {
			each = shares[0].EachPair
		}
		return each(ctx, x.Grow, func(l model.Labels, s raw.Series) error {
			if s.Pair != nil {
				s.Pair.PassOver(x.LateHalves, x.LateAfter)
			}
			return visit(ctx, l, s)
		})
	})
}

// decodeWitnesses returns the results of a witnessTask by their targets.
func (x *execution) decodeWitnesses(ctx context.Context, halves [][]byte) (map[pair.Target][]pair.Witness, error) {
	const bytesPerSighting = 48 // with the copy that one series at a time gets
	found := map[pair.Target][]pair.Witness{}
	if len(halves) == 0 {
		return found, nil
	}
	return found, x.eachFetched(ctx, halves, true, func(_ context.Context, l model.Labels, s raw.Series) error {
		if s.Pair == nil || !shard.ShowsASuccessfulScrape(l.Get(model.MetricName)) {
			return nil
		}
		w := s.Pair.AsWitness(l, math.MinInt64, math.MaxInt64)
		found[pair.TargetOf(l)] = append(found[pair.TargetOf(l)], w)
		return x.Grow(int64(bytesPerSighting * len(w.Seen)))
	})
}
