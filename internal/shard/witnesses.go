package shard

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// Package pair must know when each half has reached the target of a series that begins or ends. This file finds that out
// from the target's other series, its *witnesses*: up if the node holds it, and otherwise a few that have lived long.

const (
	// Witnesses are read by the period, so that a step has the same ones in any graph.
	witnessPeriod = 30 * 60_000
	// These bound the memory that a Set takes for witnesses, which no query accounts for, to a few MiB.
	mostWitnesses, mostCandidates, periodsKept = 16, 50_000, 64
)

// A targetPeriod names a target, and a witnessPeriod by its start.
type targetPeriod struct {
	pair.Target
	from int64
}

// span is the period, with the history that a change in it needs on either side.
func (k targetPeriod) span() (minT, maxT int64) {
	return k.from - pair.History, k.from + witnessPeriod + pair.History
}

// witnessCache spares the series of one target, which mostly begin and end together, a search each.
type witnessCache = lru.Cache[targetPeriod, []pair.Witness]

func newWitnessCache() *witnessCache {
	cache, _ := lru.New[targetPeriod, []pair.Witness](periodsKept) // The size is valid.
	return cache
}

// FollowsTarget reports whether an instant selector must take series i from ReadInstants. That holds for a pair, and for
// a half whose partner lacks the series, unless that has lived long enough to be read downsampled.
func (set *Set) FollowsTarget(i int) bool {
	if set.pairs == nil || set.IsPair(i) || !set.ID(i).IsHalf() {
		return set.IsPair(i)
	}
	first, last := set.latest(i).lifetime.Bounds()
	return set.f.sel.Downsampled == downsample.Raw || last-first < pair.LongHistory
}

// ReadInstants is ReadPair for an instant selector, and for a series that FollowsTarget.
func (set *Set) ReadInstants(ctx context.Context, i int, buffer *Samples) (*pair.Pair, error) {
	p, err := set.ReadPair(ctx, i, buffer)
	if err != nil {
		return nil, err
	}
	var periods []int64
	for _, t := range p.Changes(set.f.shards[set.latest(i).part].minT) {
		periods = append(periods, t-t%witnessPeriod)
	}
	if len(periods) == 0 {
		return p, nil
	}
	l := set.Labels(i, nil)
	key := targetPeriod{Target: pair.TargetOf(l)}
	if key.Instance == "" {
		return p, nil // No Prometheus server has scraped it.
	}
	var seen []pair.Sighting
	slices.Sort(periods)
	for _, key.from = range slices.Compact(periods) {
		found := set.witnessesOf(ctx, key)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		seen = append(seen, pair.Testimony(found, l, p.Sightings(key.span()))...)
	}
	p.SetScrapes(seen)
	return p, nil
}

// witnessesOf returns none if they cannot be read. The query does not ask for those series, so it does not fail for
// them, and its series is then judged by its own points.
func (set *Set) witnessesOf(ctx context.Context, key targetPeriod) []pair.Witness {
	cache := set.pairs.witnesses()
	if found, ok := cache.Get(key); ok {
		return found
	}
	asked := &set.f.sel
	ofReplica, _ := splitByLabel(asked.Matchers, asked.ReplicaLabel)
	equal := func(name, value string) *labels.Matcher {
		return &labels.Matcher{Type: labels.MatchEqual, Name: name, Value: value}
	}
	ofTarget := append(ofReplica, equal(pair.JobLabel, key.Job), equal(pair.InstanceLabel, key.Instance))
	sel := Selection{
		Tenant: asked.Tenant, Partitions: set.store.openAmong(slices.Concat(asked.Partitions, asked.TenantPartitions)),
		MaxSeries: mostCandidates, ReplicaLabel: asked.ReplicaLabel, Retention: asked.Retention, SureTime: asked.SureTime,
	}
	sel.MinT, sel.MaxT = key.span()
	var found []pair.Witness
	for _, sel.Matchers = range [][]*labels.Matcher{append(slices.Clip(ofTarget), equal(model.MetricName, pair.UpMetric)), ofTarget} {
		if found, _ = set.store.readWitnesses(ctx, sel); len(found) > 0 {
			break
		}
	}
	cache.Add(key, found)
	return found
}

// openAmong returns each of some partitions once, if it is open. It overwrites them.
func (s *Store) openAmong(partitions []model.Partition) []model.Partition {
	slices.Sort(partitions)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Compact(partitions), func(p model.Partition) bool { return s.shard(p) == nil })
}

func (s *Store) readWitnesses(ctx context.Context, sel Selection) (found []pair.Witness, _ error) {
	set, err := s.Select(ctx, sel)
	if err != nil {
		return nil, err
	}
	defer set.Close()
	if !set.HasPairs() {
		return nil, nil
	}
	var buffer Samples
	for _, i := range set.bestWitnesses() {
		p, err := set.ReadPair(ctx, i, &buffer)
		if err != nil {
			return nil, err
		}
		found = append(found, pair.Witness{Labels: set.Labels(i, nil), Seen: p.Sightings(sel.MinT, sel.MaxT)})
	}
	return found, nil
}

// bestWitnesses prefers the series that have lived longest in the span, and then those with the shortest labels, which
// are the least likely to differ from another series in one.
func (set *Set) bestWitnesses() (best []int) {
	type candidate struct {
		index, labelBytes int
		lived             int64
	}
	var candidates []candidate
	var l model.Labels
	for i := range set.Len() {
		if l = set.Labels(i, l); showsASuccessfulScrape(l.Get(model.MetricName)) {
			first, last := set.latest(i).lifetime.Bounds()
			candidates = append(candidates, candidate{i, len(l), min(last, set.f.sel.MaxT) - max(first, set.f.sel.MinT)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.lived, a.lived), a.labelBytes-b.labelBytes, cmp.Compare(set.ID(a.index).Lo, set.ID(b.index).Lo))
	})
	for _, c := range candidates[:min(len(candidates), mostWitnesses)] {
		best = append(best, c.index)
	}
	return best
}

// showsASuccessfulScrape is false for the metrics that Prometheus also writes when a scrape fails, and for those of its rules.
func showsASuccessfulScrape(metric []byte) bool {
	return !bytes.HasPrefix(metric, []byte("scrape_")) && !bytes.HasPrefix(metric, []byte("ALERTS")) && !bytes.ContainsRune(metric, ':')
}
