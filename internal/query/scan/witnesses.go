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
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// A family is the series of one target's metric.
type family struct {
	pair.Target
	metric string
}

// Unwitnessed says why some pairs have lacked the witnesses that they needed to choose their halves.
type Unwitnessed struct {
	// Partitions are those of which no replica has given them.
	Partitions []model.Partition
	// TooMany says that they were over mostSiblings.
	TooMany bool
}

// mostSiblings bounds the halves that one request fetches of some families, for a span of time. Beyond a few hundred
// of each, they may have about four million points at the usual interval.
func mostSiblings(families int, minT, maxT int64) int64 {
	const ofEach, points, interval = 512, 4 << 20, 15_000
	return int64(ofEach*families) + points/(1+(maxT-minT)/interval)
}

// fetchWitnesses fetches from some partitions what some searches for a task's series ask for. The query does not ask for those
// series, so it does not fail if they cannot be read, but notes their partitions. It returns nil if they are too many.
func (x *execution) fetchWitnesses(ctx context.Context, t *Task, partitions []model.Partition, searches []shard.WitnessSearch) (map[family][]pair.Witness, error) {
	task := witnessTask(t, x.ReplicaLabel, searches)
	q := &Request{Background: x.Background, Retention: x.Retention, SureTime: x.SureTime, Tasks: []Task{task}}
	families := map[family]bool{}
	for _, s := range searches {
		families[family{s.Target, s.Metric}] = true
	}
	if searches[0].Metric != pair.UpMetric {
		q.MaxSeries = mostSiblings(len(families), task.MinT, task.MaxT)
	}
	results, missing, err := x.cfg.Fetch(ctx, x.tenant, q, x.lease, partitions)
	x.unwitnessed.Partitions = append(x.unwitnessed.Partitions, missing...)
	if excess, ok := errors.AsType[*budget.Excess](err); ok && excess.Limit == seriesLimit {
		x.unwitnessed.TooMany = true
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return x.decodeWitnesses(ctx, results, families, task.MinT+pair.History)
}

// A teller tells a fetched pair what it needs to know of its target, and reports whether that was anything.
type teller func(context.Context, model.Labels, *pair.Pair) (isTold bool, _ error)

// witnessesOfFetched fetches the witnesses that the results of a task's AsHalves need, and returns nil if they need none. Near a
// resharding the coordinator chooses between halves, and has no shard in which to look for them.
func (x *execution) witnessesOfFetched(ctx context.Context, t *Task, halves [][]byte) (teller, error) {
	if !t.takesInstants() && !(t.Kind == Windows && x.FollowsTargets) {
		return nil, nil
	}
	n := &neighbours{x: x, task: t, hasNoShard: true}
	witnesses := shard.NewWitnesses(n)
	tell := func(ctx context.Context, l model.Labels, p *pair.Pair) (bool, error) {
		s := shard.Subject{Pair: p, Labels: l}
		if t.Kind == Windows && p.NeedsLead(t.MinT, pair.Function{}) {
			return true, witnesses.TellLead(ctx, s, pair.Span{MinT: t.MinT, MaxT: t.MaxT})
		}
		if changes := p.Changes(t.MinT); t.Kind != Windows && len(changes) > 0 {
			return true, witnesses.TellScrapes(ctx, s, changes)
		}
		return false, nil
	}
	for {
		isNeeded := false
		err := x.eachFetched(ctx, halves, true, func(ctx context.Context, l model.Labels, s raw.Series) error {
			if s.Pair == nil {
				return nil
			}
			isTold, err := tell(ctx, l, s.Pair)
			if isNeeded = isNeeded || isTold; err == errPutOff {
				return nil
			}
			return err
		})
		switch {
		case err != nil || !isNeeded:
			return nil, err
		case len(n.searches) == 0:
			return tell, nil
		}
		if err := n.fetchSearches(ctx); err != nil {
			return nil, err
		}
	}
}

// witnessTask returns a task that fetches at least what some searches for a task's series ask for.
func witnessTask(t *Task, replicaLabel string, searches []shard.WitnessSearch) Task {
	task := Task{Kind: Halves, MinT: math.MaxInt64, MaxT: math.MinInt64}
	jobs, instances, metrics := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, s := range searches {
		jobs[s.Job], instances[s.Instance], metrics[s.Metric] = true, true, true
		// The history shows whether a witness begins.
		task.MinT, task.MaxT = min(task.MinT, pair.Before(s.MinT, pair.History)), max(task.MaxT, s.MaxT)
	}
	task.Matchers = slices.DeleteFunc(slices.Clone(t.Matchers), func(m *labels.Matcher) bool { return m.Name != replicaLabel })
	task.Matchers = append(task.Matchers, anyOf(pair.JobLabel, jobs), anyOf(pair.InstanceLabel, instances), anyOf(model.MetricName, metrics))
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

// decodeWitnesses returns some families among the results of a witnessTask. Of siblings it keeps only those that change
// from some time on, and one of each pattern.
func (x *execution) decodeWitnesses(ctx context.Context, halves [][]byte, families map[family]bool, from int64) (map[family][]pair.Witness, error) {
	const bytesPerSighting = 48 // with the copy that one series at a time gets
	found := map[family][]pair.Witness{}
	if len(halves) == 0 {
		return found, nil
	}
	type pattern struct {
		family
		hash xxh3.Uint128
	}
	var scratch []byte
	isKept := map[pattern]bool{}
	return found, x.eachFetched(ctx, halves, true, func(_ context.Context, l model.Labels, s raw.Series) error {
		f := family{pair.TargetOf(l), string(l.Get(model.MetricName))}
		if s.Pair == nil || !families[f] {
			return nil
		}
		w := s.Pair.AsWitness(l, math.MinInt64, math.MaxInt64)
		if !w.IsUp() {
			scratch = w.AppendPattern(scratch[:0])
			own := pattern{f, xxh3.Hash128(scratch)}
			if isKept[own] || !w.ChangesFrom(from) {
				return nil
			}
			isKept[own] = true
		}
		found[f] = append(found[f], w)
		return x.Grow(int64(bytesPerSighting * len(w.Seen)))
	})
}
