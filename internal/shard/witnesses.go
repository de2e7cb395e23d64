package shard

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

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
	// These bound the memory that a Set takes for witnesses, which no query accounts for, to about 30 MiB.
	mostWitnesses, mostCandidates, entriesKept, sightingsKept = 16, 50_000, 4096, 300_000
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

// A testimony names some of a target's witnesses: for each period its start, their number, and their indexes.
type testimony struct {
	pair.Target
	witnesses string
}

// witnessCache spares the series of one target a search each, and working out who speaks.
type witnessCache struct {
	found   *sightingCache[targetPeriod, []pair.Witness]
	scrapes *sightingCache[testimony, pair.Scrapes]
}

func newWitnessCache() *witnessCache {
	return &witnessCache{
		found: newSightingCache[targetPeriod](func(found []pair.Witness) (sightings int) {
			for _, w := range found {
				sightings += len(w.Seen)
			}
			return sightings
		}),
		scrapes: newSightingCache[testimony](func(s pair.Scrapes) int { return s.Len() }),
	}
}

// A sightingCache holds values of up to sightingsKept sightings in all.
type sightingCache[K comparable, V any] struct {
	*lru.Cache[K, V]
	count func(V) int
	held  atomic.Int64
}

func newSightingCache[K comparable, V any](count func(V) int) *sightingCache[K, V] {
	c := &sightingCache[K, V]{count: count}
	c.Cache, _ = lru.NewWithEvict(entriesKept, func(_ K, v V) { c.held.Add(-int64(count(v))) }) // The size is valid.
	return c
}

func (c *sightingCache[K, V]) keep(key K, v V) {
	if had, _ := c.ContainsOrAdd(key, v); !had {
		c.held.Add(int64(c.count(v)))
	}
	for c.held.Load() > sightingsKept && c.Len() > 1 {
		c.RemoveOldest()
	}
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
	var hearings []hearing
	isAlone := true
	slices.Sort(periods)
	for _, key.from = range slices.Compact(periods) {
		found := set.witnessesOf(ctx, key)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		hearings, isAlone = append(hearings, hearing{key, found}), isAlone && p.IsAlone(found)
	}
	if !isAlone {
		p.SetScrapes(set.scrapesFor(p, l, hearings))
	}
	return p, nil
}

// A hearing has the witnesses that were found for a period.
type hearing struct {
	targetPeriod
	found []pair.Witness
}

// scrapesFor returns the scrapes that a series and its witnesses show. It seldom adds any to theirs, which are shared.
func (set *Set) scrapesFor(p *pair.Pair, l model.Labels, hearings []hearing) pair.Scrapes {
	var name []byte
	var seen [][]pair.Sighting
	for _, h := range hearings {
		minT, maxT := h.span()
		own := p.OwnWitnesses(h.found, l, minT, maxT)
		name = append(binary.AppendVarint(name, h.from), byte(len(own)))
		for _, i := range own {
			name, seen = append(name, byte(i)), append(seen, h.found[i].Seen)
		}
	}
	cache, key := set.pairs.witnesses().scrapes, testimony{hearings[0].Target, string(name)}
	shared, ok := cache.Get(key)
	if !ok {
		shared = pair.ScrapesOf(slices.Concat(seen...))
		cache.keep(key, shared)
	}
	ofWitnesses := len(seen)
	for _, h := range hearings {
		if minT, maxT := h.span(); !shared.Cover(p, minT, maxT) {
			seen = append(seen, p.Sightings(minT, maxT))
		}
	}
	if len(seen) == ofWitnesses {
		return shared
	}
	return pair.ScrapesOf(slices.Concat(seen...))
}

// witnessesOf returns none if they cannot be read. The query does not ask for those series, so it does not fail for
// them, and its series is then judged by its own points.
func (set *Set) witnessesOf(ctx context.Context, key targetPeriod) []pair.Witness {
	cache := set.pairs.witnesses().found
	if found, ok := cache.Get(key); ok {
		return found
	}
	sel := set.selectionOfWitnesses()
	ofTarget := append(sel.Matchers, equalMatcher(pair.JobLabel, key.Job), equalMatcher(pair.InstanceLabel, key.Instance))
	sel.MinT, sel.MaxT = key.span()
	var found []pair.Witness
	for _, sel.Matchers = range [][]*labels.Matcher{append(slices.Clip(ofTarget), equalMatcher(model.MetricName, pair.UpMetric)), ofTarget} {
		if found, _ = set.store.readWitnesses(ctx, sel); len(found) > 0 {
			break
		}
	}
	cache.keep(key, found)
	return found
}

// selectionOfWitnesses selects the same halves as the set does, in all of the tenant's partitions that the node holds.
func (set *Set) selectionOfWitnesses() Selection {
	asked := &set.f.sel
	ofReplica, _ := splitByLabel(asked.Matchers, asked.ReplicaLabel)
	return Selection{
		Tenant: asked.Tenant, Partitions: set.store.openAmong(slices.Concat(asked.Partitions, asked.TenantPartitions)), Matchers: ofReplica,
		MaxSeries: mostCandidates, ReplicaLabel: asked.ReplicaLabel, Retention: asked.Retention, SureTime: asked.SureTime,
	}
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
		found = append(found, p.AsWitness(set.Labels(i, nil), sel.MinT, sel.MaxT))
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
