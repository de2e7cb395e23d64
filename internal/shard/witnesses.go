package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// Package pair must know when each half has reached the target of a series that begins or ends. This file finds that out
// from the target's other series, its *witnesses*: up, or for an instant selector a few that have lived long. Those on this
// node usually do, and otherwise the selection's Neighbours fetch more.

// Neighbours gives a Set the series of its targets that lie in other partitions.
type Neighbours interface {
	// Here returns the tenant's partitions that may be read on this node.
	Here() []model.Partition
	// Elsewhere returns witnesses from the others, for a series in some partition. Its error is that of the read.
	Elsewhere(model.Partition, WitnessSearch) ([]pair.Witness, error)
	// NoteUnreadable has Elsewhere ask for the partitions here too, since this node has failed to read witnesses in them.
	NoteUnreadable()
}

// A WitnessSearch names a target's witnesses in a span of time.
type WitnessSearch struct {
	pair.Target
	MinT, MaxT int64
	// OnlyUp leaves out the target's other series.
	OnlyUp bool
}

const (
	// Witnesses are read by the period, so that a step has the same ones in any graph.
	witnessPeriod = 30 * 60_000
	// These bound the memory that a Set takes for witnesses, which no query accounts for, to about 30 MiB.
	mostWitnesses, mostCandidates, entriesKept, sightingsKept = 16, 50_000, 4096, 300_000
)

// A reach says how far a search for witnesses has gone.
type reach uint8

const (
	here reach = iota
	upElsewhere
	allElsewhere
)

// A searchSoFar names the witnesses that a search has found within some reach.
type searchSoFar struct {
	WitnessSearch
	reach reach
}

// A testimony names some of a target's witnesses: for each period its start, the reach, their number, and their indexes.
type testimony struct {
	pair.Target
	witnesses string
}

// witnessCache spares the series of one target a search each, and working out who speaks.
type witnessCache struct {
	found   *sightingCache[searchSoFar, []pair.Witness]
	scrapes *sightingCache[testimony, pair.Scrapes]
}

func newWitnessCache() *witnessCache {
	return &witnessCache{
		found: newSightingCache[searchSoFar](func(found []pair.Witness) (sightings int) {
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

// MayHaveAPartner is FollowsTarget for a range function. If one sender has written all of the set, it is true only of a half
// that has lived so briefly that another may be about to send it. That spares a server without a partner every search.
func (set *Set) MayHaveAPartner(i int) bool {
	first, last := set.latest(i).lifetime.Bounds()
	return set.FollowsTarget(i) && (set.pairs.hasSeveralSenders || last-first <= pair.History)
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
	target := pair.TargetOf(l)
	if target.Instance == "" {
		return p, nil // No Prometheus server has scraped it.
	}
	var hearings []hearing
	isAlone := true
	slices.Sort(periods)
	var failure error
	for _, from := range slices.Compact(periods) {
		// A change needs some history on either side.
		h, err := set.hear(ctx, i, p, l, WitnessSearch{Target: target, MinT: from - pair.History, MaxT: from + witnessPeriod + pair.History})
		failure = cmp.Or(failure, err) // The Neighbours hear of every period at once.
		hearings, isAlone = append(hearings, h), isAlone && p.IsAlone(h.found)
	}
	if failure == nil && !isAlone {
		p.SetScrapes(set.scrapesFor(p, hearings))
	}
	return p, failure
}

// ReadWindows is ReadPair for the windows of a range function, and for a series that MayHaveAPartner.
func (set *Set) ReadWindows(ctx context.Context, i int, f pair.Function, buffer *Samples) (*pair.Pair, error) {
	p, err := set.ReadPair(ctx, i, buffer)
	if err != nil || !p.NeedsLead(set.f.shards[set.latest(i).part].minT, f) {
		return p, err
	}
	l, asked := set.Labels(i, nil), &set.f.sel
	search := WitnessSearch{Target: pair.TargetOf(l), MinT: pair.Before(asked.MinT, pair.History), MaxT: asked.MaxT, OnlyUp: true}
	if search.Instance == "" {
		return p, nil
	}
	h, err := set.hear(ctx, i, p, l, search)
	if err == nil && !p.IsAlone(h.found) {
		p.Follow(h.found, h.own)
	}
	return p, err
}

// A hearing has the witnesses that a search has found, and the indexes of those that belong to one series' target.
type hearing struct {
	searchSoFar
	found []pair.Witness
	own   []int
}

// hear searches for the witnesses of series i, no further than it must.
func (set *Set) hear(ctx context.Context, i int, p *pair.Pair, l model.Labels, search WitnessSearch) (hearing, error) {
	cache, h := set.pairs.witnesses().found, hearing{searchSoFar: searchSoFar{WitnessSearch: search}}
	for ; ; h.reach++ {
		found, ok := cache.Get(h.searchSoFar)
		if !ok {
			more, err := set.searchWithin(ctx, set.Partition(i), h.searchSoFar)
			if err != nil {
				return h, err
			}
			found = slices.Concat(h.found, more)
			cache.keep(h.searchSoFar, found)
		}
		h.found, h.own = found, p.OwnWitnesses(found, l, search.MinT, search.MaxT)
		hasUp := slices.ContainsFunc(h.own, func(i int) bool { return found[i].IsUp() })
		// Only a small target is fetched whole.
		isSmall := !search.OnlyUp && len(found) < mostWitnesses && !slices.ContainsFunc(found, pair.Witness.IsUp)
		if hasUp || len(h.own) >= mostWitnesses || set.f.sel.Neighbours == nil || h.reach == allElsewhere || (h.reach == upElsewhere && !isSmall) {
			return h, nil
		}
	}
}

// searchWithin returns the witnesses that a reach adds. Those that this node cannot read are left to the next reach. The query
// does not ask for those series, so it does not fail for them.
func (set *Set) searchWithin(ctx context.Context, of model.Partition, s searchSoFar) (found []pair.Witness, err error) {
	if s.reach != here {
		s.OnlyUp = s.reach == upElsewhere
		return set.f.sel.Neighbours.Elsewhere(of, s.WitnessSearch)
	}
	sel := set.selectionOfWitnesses()
	sel.MinT, sel.MaxT = s.MinT, s.MaxT
	ofTarget := append(sel.Matchers, equalMatcher(pair.JobLabel, s.Job), equalMatcher(pair.InstanceLabel, s.Instance))
	sel.Matchers = append(slices.Clip(ofTarget), equalMatcher(model.MetricName, pair.UpMetric))
	if found, err = set.store.readWitnesses(ctx, sel); err == nil && len(found) == 0 && !s.OnlyUp {
		sel.Matchers = ofTarget
		found, err = set.store.readWitnesses(ctx, sel)
	}
	if _, isUnreadable := errors.AsType[*Unreadable](err); isUnreadable && set.f.sel.Neighbours != nil {
		set.f.sel.Neighbours.NoteUnreadable()
	}
	return found, ctx.Err()
}

// scrapesFor returns the scrapes that a series and its witnesses show. It seldom adds any to theirs, which are shared.
func (set *Set) scrapesFor(p *pair.Pair, hearings []hearing) pair.Scrapes {
	var name []byte
	var seen [][]pair.Sighting
	for _, h := range hearings {
		name = codec.AppendVarints(name, h.MinT, int64(h.reach), int64(len(h.own)))
		for _, i := range h.own {
			name, seen = codec.AppendCount(name, i), append(seen, h.found[i].Seen)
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
		if !shared.Cover(p, h.MinT, h.MaxT) {
			seen = append(seen, p.Sightings(h.MinT, h.MaxT))
		}
	}
	if len(seen) == ofWitnesses {
		return shared
	}
	return pair.ScrapesOf(slices.Concat(seen...))
}

// selectionOfWitnesses selects the same halves as the set does, in all of the tenant's partitions that the node holds.
func (set *Set) selectionOfWitnesses() Selection {
	asked := &set.f.sel
	ofReplica, _ := splitByLabel(asked.Matchers, asked.ReplicaLabel)
	partitions := asked.Partitions
	if asked.Neighbours != nil {
		partitions = asked.Neighbours.Here()
	}
	return Selection{
		Tenant: asked.Tenant, Partitions: partitions, Matchers: ofReplica, MaxSeries: mostCandidates, ReplicaLabel: asked.ReplicaLabel,
		Retention: asked.Retention, SureTime: asked.SureTime, LateHalves: asked.LateHalves, LateAfter: asked.LateAfter,
	}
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
		if l = set.Labels(i, l); ShowsASuccessfulScrape(l.Get(model.MetricName)) {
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

// ShowsASuccessfulScrape is false for the metrics that Prometheus also writes when a scrape fails, and for those of its rules.
func ShowsASuccessfulScrape(metric []byte) bool {
	return !bytes.HasPrefix(metric, []byte("scrape_")) && !bytes.HasPrefix(metric, []byte("ALERTS")) && !bytes.ContainsRune(metric, ':')
}
