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
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// Near a resharding the coordinator chooses between halves, and has no shard in which to look for a target's witnesses.
// So it fetches the up of each target that has a series which begins or ends.

// WitnessTask returns the task that fetches those, given the results of a task's AsHalves. It is nil if none are needed.
func (s *Server) WitnessTask(ctx context.Context, q Request, lease *budget.Lease, t *Task, halves [][]byte) (*Task, error) {
	if !t.takesInstants() {
		return nil, nil
	}
	ctx, x := s.begin(ctx, &q, nil, lease)
	defer x.end()
	instances := map[string]bool{}
	task := &Task{Kind: Halves, MinT: math.MaxInt64, MaxT: math.MinInt64}
	err := x.eachFetched(ctx, halves, true, func(_ context.Context, l model.Labels, s raw.Series) error {
		if instance := l.Get(pair.InstanceLabel); s.Pair != nil && instance != nil {
			if changes := s.Pair.Changes(t.MinT); len(changes) > 0 {
				instances[regexp.QuoteMeta(strings.ToValidUTF8(string(instance), ""))] = true
				task.MinT = min(task.MinT, slices.Min(changes)-pair.History)
				task.MaxT = max(task.MaxT, slices.Max(changes)+pair.History)
			}
		}
		return nil
	})
	if err != nil || len(instances) == 0 {
		return nil, err
	}
	pattern := strings.Join(slices.Sorted(maps.Keys(instances)), "|")
	if len(pattern) > MaxRegexSize/4 {
		pattern = ".+"
	}
	ofReplica := slices.DeleteFunc(slices.Clone(t.Matchers), func(m *labels.Matcher) bool { return m.Name != q.ReplicaLabel })
	task.Matchers = append(ofReplica, &labels.Matcher{Type: labels.MatchEqual, Name: model.MetricName, Value: pair.UpMetric},
		&labels.Matcher{Type: labels.MatchRegexp, Name: pair.InstanceLabel, Value: pattern})
	return task, nil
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
		return each(ctx, x.Grow, func(l model.Labels, s raw.Series) error { return visit(ctx, l, s) })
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
		if s.Pair == nil {
			return nil
		}
		w := s.Pair.AsWitness(l, math.MinInt64, math.MaxInt64)
		found[pair.TargetOf(l)] = append(found[pair.TargetOf(l)], w)
		return x.Grow(int64(bytesPerSighting * len(w.Seen)))
	})
}
