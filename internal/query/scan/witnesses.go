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

// A rule that finds more takes one in sampleOf of them, or reads them all in so many slices. It halves a slice that does not fit.
const sampleOf, siblingSlices = 256, 32

// A witnessFetch gets from some partitions what some searches for a task's series ask for. The query does not ask for those
// series, so it does not fail if they cannot be read, but notes their partitions.
type witnessFetch struct {
	x          *execution
	of         *Task
	task       Task
	partitions []model.Partition
	families   map[family]bool
	isSample   bool

	found  map[family][]pair.Witness
	isKept map[siblingPattern]bool
}

type siblingPattern struct {
	family
	hash xxh3.Uint128
}

func (n *neighbours) newWitnessFetch(partitions []model.Partition, searches []shard.WitnessSearch) *witnessFetch {
	f := &witnessFetch{
		x: n.x, of: n.task, task: witnessTask(n.task, n.x.ReplicaLabel, searches), partitions: partitions,
		families: map[family]bool{}, found: map[family][]pair.Witness{}, isKept: map[siblingPattern]bool{},
	}
	for _, s := range searches {
		f.families[family{s.Target, s.Metric}] = true
	}
	return f
}

// fetch adds a slice of the witnesses to those found.
func (f *witnessFetch) fetch(ctx context.Context, lease *budget.Lease, slice Slice, maxSeries int64) error {
	x := f.x
	q := &Request{Background: x.Background, Retention: x.Retention, SureTime: x.SureTime, Tasks: []Task{f.task}, Slice: slice, MaxSeries: maxSeries}
	results, missing, err := x.cfg.Fetch(ctx, x.tenant, q, lease, f.partitions)
	// Witnesses are sought further back than the rule reads, where a block may be lost. The time that it does read is enough for its step.
	if from := pair.Before(f.of.MinT, pair.History); err == nil && len(missing) > 0 && x.Background && f.task.MinT < from {
		f.task.MinT = from
		return f.fetch(ctx, lease, slice, maxSeries)
	}
	if x.unwitnessed.Partitions = append(x.unwitnessed.Partitions, missing...); err != nil {
		return err
	}
	return f.decode(ctx, lease, results)
}

// fetchSiblings reports false if they are too many.
func (f *witnessFetch) fetchSiblings(ctx context.Context, effort shard.Effort) (isKnown bool, err error) {
	err = f.fetch(ctx, f.x.lease, Slice{}, mostSiblings(len(f.families), f.task.MinT, f.task.MaxT))
	if excess, ok := errors.AsType[*budget.Excess](err); !ok || excess.Limit != seriesLimit {
		return true, err
	} else if effort == shard.GiveUp {
		return false, nil
	}
	width, end := uint32(Places/siblingSlices), uint32(Places)
	if f.isSample = effort == shard.Sample; f.isSample {
		width, end = Places/sampleOf, Places/sampleOf
	}
	for from := uint32(0); from < end; {
		lease := f.x.cfg.Memory.Lease(f.x.Tenant)
		err := f.fetch(ctx, lease, Slice{From: from, To: from + width}, 0)
		lease.Release()
		switch excess, ok := errors.AsType[*budget.Excess](err); {
		case err == nil:
			from += width
		case !ok || excess.Limit != budget.QueryMemory:
			return false, err
		case width == 1:
			return false, nil
		default:
			width /= 2
		}
	}
	return true, nil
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
		if t.Kind == Windows && p.NeedsLead(t.MinT) {
			return true, witnesses.TellLead(ctx, s, pair.Span{MinT: t.MinT, MaxT: t.MaxT})
		}
		if changes := p.Changes(t.MinT); t.Kind != Windows && len(changes) > 0 {
			return true, witnesses.TellScrapes(ctx, s, changes)
		}
		return false, nil
	}
	for {
		isNeeded := false
		err := x.eachFetched(ctx, x.lease, halves, true, func(ctx context.Context, l model.Labels, s raw.Series) error {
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
	ctx context.Context, lease *budget.Lease, halves [][]byte, asPairs bool, visit func(context.Context, model.Labels, raw.Series) error,
) error {
	return x.turn(ctx, func(ctx context.Context) error {
		shares, err := raw.Divide(ctx, halves, 1)
		if err != nil {
			return err
		}
		if err := lease.Grow(int64(len(shares[0])) * raw.BytesPerPart); err != nil {
			return err
		}
		each := shares[0].Each
		if asPairs {
			each = shares[0].EachPair
		}
		return each(ctx, lease.Grow, func(l model.Labels, s raw.Series) error {
			if s.Pair != nil {
				s.Pair.PassOver(x.LateHalves, x.LateAfter)
			}
			return visit(ctx, l, s)
		})
	})
}

// decode takes the families that are sought from the results of a witnessTask. Of siblings it keeps one of each pattern, and unless they
// are a sample only those that change.
func (f *witnessFetch) decode(ctx context.Context, lease *budget.Lease, halves [][]byte) error {
	const bytesPerSighting = 48 // with the copy that one series at a time gets
	if len(halves) == 0 {
		return nil
	}
	var scratch []byte
	return f.x.eachFetched(ctx, lease, halves, true, func(_ context.Context, l model.Labels, s raw.Series) error {
		of := family{pair.TargetOf(l), string(l.Get(model.MetricName))}
		if s.Pair == nil || !f.families[of] {
			return nil
		}
		w := s.Pair.AsWitness(l, math.MinInt64, math.MaxInt64)
		if !w.IsUp() {
			scratch = w.AppendPattern(scratch[:0])
			own := siblingPattern{of, xxh3.Hash128(scratch)}
			if f.isKept[own] || !(f.isSample || w.ChangesFrom(f.task.MinT+pair.History)) {
				return nil
			}
			f.isKept[own] = true
		}
		f.found[of] = append(f.found[of], w)
		return f.x.Grow(int64(bytesPerSighting * len(w.Seen)))
	})
}
