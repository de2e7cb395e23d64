package scan

import (
	"context"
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

// Near a resharding the coordinator chooses between halves, and has no shard in which to look for a target's witnesses.
// So it fetches the up of each target that has a series which begins or ends.

// WitnessTask returns the task that fetches those, given the results of a task's AsHalves. It is nil if none are needed.
func (s *Server) WitnessTask(ctx context.Context, q Request, lease *budget.Lease, t *Task, halves [][]byte) (*Task, error) {
	if !t.takesInstants() && !(t.Kind == Windows && q.FollowsTargets) {
		return nil, nil
	}
	ctx, x := s.begin(ctx, &q, nil, lease)
	defer x.end()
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
	if err != nil || len(searches) == 0 {
		return nil, err
	}
	return new(witnessTask(t, q.ReplicaLabel, searches, true)), nil
}

// witnessTask returns a task that fetches at least what some searches for a task's series ask for.
func witnessTask(t *Task, replicaLabel string, searches []shard.WitnessSearch, onlyUp bool) Task {
	task := Task{Kind: Halves, MinT: math.MaxInt64, MaxT: math.MinInt64}
	jobs, instances := map[string]bool{}, map[string]bool{}
	for _, s := range searches {
		jobs[s.Job], instances[s.Instance] = true, true
		task.MinT, task.MaxT = min(task.MinT, s.MinT), max(task.MaxT, s.MaxT)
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

// decodeWitnesses returns the results of a WitnessTask by their targets.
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
