package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/downsample"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// Package pair must know when each half has reached the target of a series that begins or ends. This file finds that out
// from the target's other series, its *witnesses*: up, or for an instant selector a few that have lived long, or else the
// series' siblings. Those on this node usually do, and otherwise the selection's Neighbours fetch more.

// Neighbours gives a Set the series of its targets that lie in other partitions.
type Neighbours interface {
	// Here returns the tenant's partitions that may be read on this node.
	Here() []model.Partition
	// FetchUp returns a target's up from all partitions that are not Here. Its error is that of the read.
	FetchUp(WitnessSearch) ([]pair.Witness, error)
	// MayBeSplit reports whether a series may have some of its points of a span in another partition, after a resharding.
	MayBeSplit(pair.Span) bool
	// FetchSiblings reads all partitions. It returns nil if the metric has too many series, and the answer then says so.
	FetchSiblings(WitnessSearch, Effort) (*pair.Siblings, error)
	// NoteUnreadable has FetchUp ask for the partitions here too, since this node has failed to read witnesses in them.
	NoteUnreadable()
}

// An Effort says what a rule does if a series has too many siblings, since it cannot pass on a warning. A query gives up.
type Effort int

// The efforts, from the least.
const (
	GiveUp Effort = iota
	Sample
	ReadAll
)

// A WitnessSearch names a target's witnesses in a span of time.
type WitnessSearch struct {
	pair.Target
	pair.Span
	// Metric, unless it is empty, leaves out the target's others.
	Metric string
}

const (
	// Witnesses are read by the period, so that a step has the same ones in any graph.
	witnessPeriod = 15 * 60_000
	// These bound the memory that a Set takes for witnesses, which no query accounts for, to about 30 MiB.
	mostWitnesses, mostCandidates, entriesKept, sightingsKept = 16, 50_000, 4096, 300_000
)

// A searchSoFar names the witnesses that a search has found on this node, and perhaps by fetching up.
type searchSoFar struct {
	WitnessSearch
	fetchedUp bool
}

// A testimony names some of a target's witnesses: for each period what was fetched, its start, their number, and their indexes.
type testimony struct {
	pair.Target
	witnesses string
}

// Witnesses tells the pairs of one selection of their targets. It spares the series of one target a search each, and working
// out who speaks. It is safe for concurrent use.
type Witnesses struct {
	// set is nil where no partition is at hand, and neighbours where no other is known.
	set        *Set
	neighbours Neighbours
	found      *sightingCache[searchSoFar, []pair.Witness]
	scrapes    *sightingCache[testimony, pair.Scrapes]
}

// NewWitnesses returns the Witnesses for pairs that have been fetched.
func NewWitnesses(n Neighbours) *Witnesses {
	return &Witnesses{
		neighbours: n,
		found: newSightingCache[searchSoFar](func(found []pair.Witness) (sightings int) {
			for _, w := range found {
				sightings += len(w.Seen)
			}
			return sightings
		}),
		scrapes: newSightingCache[testimony](func(s pair.Scrapes) int { return s.Len() }),
	}
}

func (set *Set) newWitnesses() *Witnesses {
	w := NewWitnesses(set.f.sel.Neighbours)
	w.set = set
	return w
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

// ReadInstants is ReadSteps for an instant selector, and for a series that FollowsTarget.
func (set *Set) ReadInstants(ctx context.Context, i int, steps pair.Steps, buffer *Samples) (*pair.Pair, error) {
	p, minT, err := set.readSteps(ctx, i, steps, buffer)
	if err != nil || minT == allSteady {
		return p, err
	}
	if changes := p.Changes(minT); len(changes) > 0 {
		err = set.pairs.witnesses().TellScrapes(ctx, Subject{p, set.Labels(i, nil)}, changes)
	}
	return p, err
}

// ReadWindows is ReadSteps for the windows of a range function, and for a series that MayHaveAPartner.
func (set *Set) ReadWindows(ctx context.Context, i int, steps pair.Steps, buffer *Samples) (*pair.Pair, error) {
	p, minT, err := set.readSteps(ctx, i, steps, buffer)
	if err == nil && minT != allSteady && p.NeedsLead(minT) {
		asked := pair.Span{MinT: set.f.sel.MinT, MaxT: set.f.sel.MaxT}
		err = set.pairs.witnesses().TellLead(ctx, Subject{p, set.Labels(i, nil)}, asked)
	}
	return p, err
}

// A Subject is a series that needs witnesses.
type Subject struct {
	*pair.Pair
	Labels model.Labels
}

func (s Subject) metric() string { return string(s.Labels.Get(model.MetricName)) }

// TellScrapes tells a series of its target's scrapes around its pair.Pair.Changes.
func (w *Witnesses) TellScrapes(ctx context.Context, s Subject, changes []int64) (failure error) {
	var periods []int64
	for _, t := range changes {
		periods = append(periods, t-t%witnessPeriod)
	}
	slices.Sort(periods)
	var hearings []hearing
	target, isAlone, metric := pair.TargetOf(s.Labels), true, ""
	if s.IsReport() {
		metric = pair.UpMetric
	}
	for _, from := range slices.Compact(periods) {
		// A change needs some history on either side.
		h, err := w.hear(ctx, s, WitnessSearch{target, pair.Span{MinT: from - 2*pair.History, MaxT: from + witnessPeriod + pair.History}, metric})
		failure = cmp.Or(failure, err) // The Neighbours hear of every period at once.
		hearings, isAlone = append(hearings, h), isAlone && s.IsAlone(h.found)
	}
	for _, h := range hearings {
		s.Overrule(h.found)
	}
	// Without an instance, a series' own times may be anything, such as those of a rule.
	isUnwitnessed := target.Instance == "" && !slices.ContainsFunc(hearings, func(h hearing) bool { return h.knowsSiblings })
	if failure != nil || isAlone || isUnwitnessed || s.IsReport() {
		return failure
	}
	s.SetScrapes(w.scrapesFor(s, hearings))
	for _, span := range s.TakeoversNear(changes) {
		siblings, err := w.siblings(WitnessSearch{target, span, s.metric()}, GiveUp)
		if failure = cmp.Or(failure, err); siblings != nil {
			s.Hold(span, siblings)
		}
	}
	for _, span := range s.Orphans(changes) {
		siblings, err := w.siblings(WitnessSearch{target, span, s.metric()}, GiveUp)
		if failure = cmp.Or(failure, err); siblings != nil {
			s.Adopt(span, siblings)
		}
	}
	return failure
}

// TellLead gives a series that pair.Pair.NeedsLead its lead in a span.
func (w *Witnesses) TellLead(ctx context.Context, s Subject, span pair.Span) error {
	for _, history := range histories {
		h, err := w.hear(ctx, s, WitnessSearch{pair.TargetOf(s.Labels), pair.Span{MinT: pair.Before(span.MinT, history), MaxT: span.MaxT}, pair.UpMetric})
		if s.Overrule(h.found); err != nil || s.IsAlone(h.found) {
			return err
		}
		if s.Follow(h.found, h.own); !s.LeadNeedsLongHistory(span.MinT) {
			break
		}
	}
	return nil
}

// A hearing has the witnesses that a search has found, and the indexes of those that belong to one series' target.
type hearing struct {
	searchSoFar
	found []pair.Witness
	own   []int
	// lineage, unless it is 0, is the ID of the last of found, which is among the siblings of some metric.
	lineage                 int
	metric                  string
	knowsSiblings, isSample bool
}

func (h hearing) hasUp() bool {
	return slices.ContainsFunc(h.own, func(i int) bool { return h.found[i].IsUp() })
}

func (h hearing) mayBeReloaded() bool {
	return slices.ContainsFunc(h.own, func(i int) bool { return h.found[i].MayBeReloaded() })
}

// hear searches for a series' witnesses, no further than it must: on this node, then for up, and then for its siblings.
func (w *Witnesses) hear(ctx context.Context, s Subject, search WitnessSearch) (h hearing, _ error) {
	h.WitnessSearch = search
	for _, fetchesUp := range []bool{false, true} {
		if search.Instance == "" { // No up has its labels.
			break
		}
		h.fetchedUp = fetchesUp
		found, ok := w.found.Get(h.searchSoFar)
		if !ok {
			var err error
			if !fetchesUp {
				found, err = w.searchHere(ctx, search)
			} else if w.neighbours != nil {
				found, err = w.neighbours.FetchUp(WitnessSearch{search.Target, search.Span, pair.UpMetric})
			}
			if err != nil {
				return h, err
			}
			if found = slices.Concat(h.found, found); fetchesUp {
				found = pair.NoteReloads(found)
			}
			w.found.keep(h.searchSoFar, found)
		}
		h.found, h.own = found, s.OwnWitnesses(found, s.Labels, search.MinT, search.MaxT)
		// The up that has replaced its own, or that its own has replaced, may be in any partition.
		if !fetchesUp && ((w.neighbours != nil && w.neighbours.MayBeSplit(search.Span)) || h.mayBeReloaded()) {
			continue
		}
		// Those that replace each other may all begin with the series, and know nothing of the time before.
		if h.hasUp() || (len(h.own) >= mostWitnesses && !slices.ContainsFunc(found, func(w pair.Witness) bool { return !w.Agrees(s.Labels) })) {
			return h, nil
		}
	}
	if search.Metric != "" {
		return h, nil
	}
	search.Metric = s.metric()
	siblings, err := w.siblings(search, Sample)
	if h.isSample = siblings != nil && siblings.IsSample; h.isSample && siblings.LineageOf(s.Pair, search.Span) == nil {
		h.isSample = false
		siblings, err = w.siblings(search, ReadAll)
	}
	if h.knowsSiblings = siblings != nil; h.knowsSiblings {
		if l := siblings.LineageOf(s.Pair, search.Span); l != nil {
			h.own, h.found = append(h.own, len(h.found)), append(slices.Clip(h.found), l.Witness)
			h.lineage, h.metric = l.ID, s.metric()
		}
	}
	return h, err
}

func (w *Witnesses) siblings(search WitnessSearch, effort Effort) (*pair.Siblings, error) {
	if w.neighbours == nil {
		return nil, nil
	}
	return w.neighbours.FetchSiblings(search, effort)
}

// selectionOf selects all of a search's target on this node.
func (w *Witnesses) selectionOf(s WitnessSearch) Selection {
	sel := w.set.selectionOfWitnesses()
	sel.MinT, sel.MaxT = s.MinT, s.MaxT
	sel.Matchers = slices.Clip(append(sel.Matchers, equalMatcher(pair.JobLabel, s.Job), equalMatcher(pair.InstanceLabel, s.Instance)))
	return sel
}

// searchHere leaves the witnesses that this node cannot read to be fetched. The query does not ask for those series, so it
// does not fail for them.
func (w *Witnesses) searchHere(ctx context.Context, s WitnessSearch) (found []pair.Witness, err error) {
	if w.set == nil {
		return nil, nil
	}
	sel := w.selectionOf(s)
	ofTarget := sel.Matchers
	sel.Matchers = append(ofTarget, equalMatcher(model.MetricName, pair.UpMetric))
	if found, err = w.set.store.readWitnesses(ctx, sel); err == nil && len(found) == 0 && s.Metric == "" {
		sel.Matchers = ofTarget
		found, err = w.set.store.readWitnesses(ctx, sel)
	}
	if _, isUnreadable := errors.AsType[*Unreadable](err); isUnreadable && w.neighbours != nil {
		w.neighbours.NoteUnreadable()
	}
	return found, ctx.Err()
}

// scrapesFor returns the scrapes that a series and its witnesses show. It seldom adds any to theirs, which are shared.
func (w *Witnesses) scrapesFor(s Subject, hearings []hearing) pair.Scrapes {
	var name []byte
	var seen [][]pair.Sighting
	for _, h := range hearings {
		name = codec.AppendString(strconv.AppendBool(strconv.AppendBool(name, h.fetchedUp), h.isSample), h.metric)
		name = codec.AppendVarints(name, int64(h.lineage), h.MinT, int64(len(h.own)))
		for _, i := range h.own {
			name, seen = codec.AppendCount(name, i), append(seen, h.found[i].Seen)
		}
	}
	key := testimony{hearings[0].Target, string(name)}
	shared, ok := w.scrapes.Get(key)
	if !ok {
		shared = pair.ScrapesOf(slices.Concat(seen...))
		w.scrapes.keep(key, shared)
	}
	ofWitnesses := len(seen)
	for _, h := range hearings {
		if more := shared.Lacks(s.Pair, h.MinT, h.MaxT, h.hasUp()); len(more) > 0 {
			seen = append(seen, more)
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
	set, err := s.Select(ctx, sel, bounded)
	if err != nil {
		return nil, err
	}
	defer set.Close()
	if !set.HasPairs() {
		return nil, nil
	}
	r := s.readers.Get().(*reader)
	defer s.putReader(r)
	defer r.witness.Trim()
	for _, i := range set.bestWitnesses() {
		p, err := set.ReadPair(ctx, i, &r.witness)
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
