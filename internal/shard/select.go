package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Set is the series that a Selection matched, each once for every partition that
// holds it. Some may have no points in the span. They are in the order of the disk,
// so runs of them are read fastest. A Set is safe for concurrent use until it is closed.
type Set struct {
	store *Store
	f     *finder
	pairs *pairs // nil unless some of the series were written by a pair of senders
	// replicaLabel is set if halves are read apart, and is the name that their model.HalfLabel is given.
	replicaLabel string
}

// BytesPerSelected is what a Set pays for each series, beside the labels of those that have left memory.
const BytesPerSelected = 64

// selected is the contents of a Set.
type selected struct {
	incarnations []incarnation
	series       []int32 // the latest incarnation of each
	labels       []byte  // of the evicted incarnations
	hasHalves    bool    // among the incarnations
	paidFor      int     // incarnations
	// While a part is searched: the latest incarnation of each series that has been forgotten at some time.
	latestByID map[model.SeriesID]int32
}

// An incarnation is a series from its first point until it was forgotten. Most have one.
type incarnation struct {
	id       model.SeriesID
	key      seriestable.Key
	lifetime seriestable.Lifetime // covers at least its points in the span
	at       int                  // its Doc or, if it has a size, where its labels are
	size     uint32               // of an evicted incarnation's labels
	slot     uint32
	group    uint32 // its number in the kept selection, or 0
	inMemory bool
	part     int32
	earlier  int32 // the series' incarnation before, or -1
}

// Select finds series. It fails, and never answers short, if a partition is not open
// or is closed or found damaged on the way. It pays for all that the Set holds before it takes it.
func (s *Store) Select(ctx context.Context, sel Selection, memory budget.Payer) (*Set, error) {
	showsHalves := NamesHalves(sel.Matchers, sel.ReplicaLabel)
	if showsHalves {
		sel.NeededLabels = nil // The replica label may be among them.
	}
	f, err := s.findSeries(ctx, sel, memory)
	if err != nil {
		return nil, err
	}
	sel.Spread, f.sel.Spread = nil, nil // Further selections are made in the middle of a read.
	if showsHalves {
		return &Set{store: s, f: f, replicaLabel: sel.ReplicaLabel}, nil
	}
	if f.hasHalves {
		sel.FirstInstant = 0 // A pair needs its history.
		f.sel = sel          // Witnesses are selected by its matchers of the replica label too.
		return s.selectPairs(ctx, f)
	}
	return &Set{store: s, f: f}, nil
}

// SelectStored is Select for copying series a part at a time. It has only those that are wanted, and each half of a pair by itself.
func (s *Store) SelectStored(ctx context.Context, sel Selection, memory budget.Payer, wants func(model.SeriesID) bool) (*Set, error) {
	sel.wantsEvicted, sel.wantsInMemory = wants, wants
	f, err := s.findSeries(ctx, sel, memory)
	if err != nil {
		return nil, err
	}
	return &Set{store: s, f: f}, nil
}

// findSeries returns a finder with the stored series of a selection. It must be released.
func (s *Store) findSeries(ctx context.Context, sel Selection, memory budget.Payer) (*finder, error) {
	var ofReplica []*labels.Matcher
	ofReplica, sel.Matchers = splitByLabel(sel.Matchers, sel.ReplicaLabel)
	f, err := s.match(ctx, sel, memory, 0)
	if err != nil {
		return nil, err
	}
	expected := f.matched() / max(sel.oneIn, 1)
	if sel.MaxSeries > 0 {
		expected = min(expected, sel.MaxSeries)
	}
	if err := f.reserve(BytesPerSelected * expected); err != nil {
		s.release(f)
		return nil, err
	}
	f.paidFor = expected
	s.makeRoom(f, expected)
	for i, p := range f.shards {
		if len(f.docsOf(i)) == 0 && p.evictedMaxT.Load() < p.minT {
			continue
		}
		if err := f.collect(ctx, i); err != nil {
			s.release(f)
			if errors.Is(err, ErrTooManySeries) {
				err = fmt.Errorf("%w: more than %d match", err, sel.MaxSeries)
			}
			return nil, err
		}
	}
	if len(ofReplica) > 0 {
		if err := f.keepReplicas(ctx, ofReplica); err != nil {
			s.release(f)
			return nil, err
		}
	}
	return f, nil
}

func (f *finder) collect(ctx context.Context, part int) error {
	start := len(f.series)
	if len(f.latestByID) > seriesPerLock {
		f.latestByID = nil
	}
	clear(f.latestByID)
	withinLimit := func() bool {
		return f.sel.MaxSeries <= 0 || max(len(f.series), start+len(f.latestByID)) <= f.sel.MaxSeries
	}
	inOrder, err := f.collectMemory(ctx, part, withinLimit)
	if err != nil {
		return err
	}
	err = f.searchDisk(ctx, part, func(s diskindex.Series) error {
		if err := f.addFromDisk(s, part); err != nil {
			return err
		}
		if !withinLimit() {
			return ErrTooManySeries
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	f.join(start)
	if !withinLimit() {
		return ErrTooManySeries
	}
	if err := f.payForIncarnations(); err != nil {
		return err
	}
	if !inOrder || len(f.latestByID) > 0 {
		f.sortByKey(f.series[start:])
	}
	return nil
}

// addFromDisk adds an incarnation that has left memory. It shares the labels of another of its series, if one has been found.
func (f *finder) addFromDisk(s diskindex.Series, part int) error {
	if f.sel.wantsEvicted != nil && !f.sel.wantsEvicted(s.ID) {
		return nil
	}
	l := incarnation{id: s.ID, key: s.Key, lifetime: s.Lifetime, part: int32(part), earlier: -1}
	if other, ok := f.latestByID[s.ID]; ok {
		l.at = f.incarnations[other].at
		l.size = f.incarnations[other].size
	} else {
		if err := f.reserve(len(s.Labels)); err != nil {
			return err
		}
		l.at = len(f.labels)
		l.size = uint32(len(s.Labels))
		f.labels = append(f.labels, s.Labels...)
	}
	f.incarnations, f.hasHalves = append(f.incarnations, l), f.hasHalves || l.id.IsHalf()
	if last := len(f.incarnations) - 1; !f.link(int32(last)) {
		f.incarnations = f.incarnations[:last]
	}
	return f.payForIncarnations()
}

func (f *finder) payForIncarnations() error {
	unpaid := max(0, len(f.incarnations)-f.paidFor)
	f.paidFor += unpaid
	return f.reserve(BytesPerSelected * unpaid)
}

// sortByKey puts series in the order of the disk. Those of one metric are nearly always found in that order, so
// once many series have been dealt out by the top of their keys, little is left to sort.
func (f *selected) sortByKey(series []int32) {
	const piles, topShift = 256, 56
	byKey := func(a, b int32) int { return cmp.Compare(f.incarnations[a].key, f.incarnations[b].key) }
	sorted := min(1, len(series))
	for sorted < len(series) && byKey(series[sorted-1], series[sorted]) <= 0 {
		sorted++
	}
	if 2*sorted >= len(series) {
		f.mergeRest(series, sorted)
		return
	}
	if len(series) <= piles {
		slices.SortFunc(series, byKey)
		return
	}
	var next [piles + 1]int
	for _, i := range series {
		next[f.incarnations[i].key>>topShift+1]++
	}
	for pile := range piles {
		next[pile+1] += next[pile]
	}
	for _, i := range slices.Clone(series) {
		pile := f.incarnations[i].key >> topShift
		series[next[pile]] = i
		next[pile]++
	}
	start := 0
	for _, end := range next[:piles] {
		slices.SortFunc(series[start:end], byKey)
		start = end
	}
}

// mergeRest is sortByKey for series of which the first so many are in order, as those in memory are before those that have ended.
func (f *selected) mergeRest(series []int32, sorted int) {
	if sorted == len(series) {
		return
	}
	rest := slices.Clone(series[sorted:])
	f.sortByKey(rest)
	for at := len(series) - 1; len(rest) > 0; at-- {
		if last := rest[len(rest)-1]; sorted == 0 || f.incarnations[series[sorted-1]].key <= f.incarnations[last].key {
			series[at], rest = last, rest[:len(rest)-1]
		} else {
			series[at], sorted = series[sorted-1], sorted-1
		}
	}
}

// link puts an incarnation among those of its series, by age, unless it is there already.
// It reports whether it did. If not, the one that is there takes over its lifetime and its place in memory.
func (f *selected) link(i int32) bool {
	l := &f.incarnations[i]
	latest, ok := f.latestByID[l.id]
	if !ok {
		latest = -1
	}
	next := &latest
	for *next >= 0 && f.incarnations[*next].key.Serial() > l.key.Serial() {
		next = &f.incarnations[*next].earlier
	}
	if *next >= 0 && f.incarnations[*next].key == l.key {
		same := &f.incarnations[*next]
		same.lifetime = same.lifetime.Union(l.lifetime)
		if l.inMemory {
			same.slot, same.inMemory = l.slot, true
		}
		return false
	}
	l.earlier = *next
	*next = i
	if f.latestByID == nil {
		f.latestByID = map[model.SeriesID]int32{}
	}
	f.latestByID[l.id] = latest
	return true
}

// join makes one series of the known ones from start on and their earlier incarnations.
func (f *selected) join(start int) {
	if len(f.latestByID) == 0 {
		return
	}
	known := f.series[start:]
	f.series = f.series[:start]
	for _, i := range known {
		if _, ok := f.latestByID[f.incarnations[i].id]; ok {
			f.link(i)
		} else {
			f.series = append(f.series, i)
		}
	}
	for _, i := range f.latestByID {
		f.series = append(f.series, i)
	}
}

// Len counts the series.
func (set *Set) Len() int { return len(set.f.series) }

func (set *Set) latest(i int) *incarnation { return &set.f.incarnations[set.f.series[i]] }

// ID is the identity of series i.
func (set *Set) ID(i int) model.SeriesID { return set.latest(i).id }

// Partition is the one in which series i was found.
func (set *Set) Partition(i int) model.Partition { return set.f.shards[set.latest(i).part].partition }

// A LastWrite tells how a series was last written.
type LastWrite struct {
	Origin
	// Lag is how old the oldest of the points that it had been given lately was then: whole seconds, and 255 at most.
	Lag int64
	// Roams says that its sender changes intakes as a habit, and Ended that Via is not known, since the write was a stale marker.
	Roams, Ended bool
	// Shared says that it is a delta to which more than one source has added.
	Shared bool
}

// LastWrite is zero if series i has left memory.
func (set *Set) LastWrite(i int) LastWrite {
	l := set.latest(i)
	sh := set.f.shards[l.part].Shard
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.closed || !sh.table.HasKey(l.slot, l.key) {
		return LastWrite{}
	}
	rec := sh.table.Get(l.slot)
	return LastWrite{
		Origin: Origin{Via: rec.Via, At: int64(rec.At) * 1000, Sender: rec.Habits.Sender()},
		Lag:    int64(rec.Lag) * 1000, Roams: rec.Roams(), Ended: rec.Via == seriestable.Ended, Shared: rec.Shared(),
	}
}

// Labels appends the labels of series i to buf[:0].
func (set *Set) Labels(i int, buf []byte) model.Labels {
	l := set.latest(i)
	if l.id.IsHalf() && set.replicaLabel != "" {
		return nameHalf(set.storedLabels(l, buf), set.replicaLabel)
	}
	if l.id.IsHalf() {
		return set.storedLabels(l, buf).WithoutHalf()
	}
	return set.storedLabels(l, buf)
}

// NeededLabels is Labels, except that it may leave out those that the Selection does not name as needed.
func (set *Set) NeededLabels(i int, buf []byte) model.Labels {
	if group := set.latest(i).group; group != 0 {
		return set.f.kept.Labels(buf[:0], group)
	}
	return set.Labels(i, buf)
}

// Class is the same for two series only if their NeededLabels are, or else is 0.
func (set *Set) Class(i int) uint32 { return set.latest(i).group }

// StoredLabels is Labels, except that a half of a pair keeps its model.HalfLabel.
func (set *Set) StoredLabels(i int, buf []byte) model.Labels {
	return set.storedLabels(set.latest(i), buf)
}

func (set *Set) storedLabels(l *incarnation, buf []byte) model.Labels {
	if l.size > 0 {
		return append(buf[:0], set.f.labels[l.at:][:l.size]...)
	}
	return set.f.view.Labels(buf[:0], index.Doc(l.at))
}

// Close releases the set, after its last use. It may be called again.
func (set *Set) Close() {
	if set.pairs != nil && set.pairs.wider != nil {
		set.pairs.wider.close()
	}
	if set.f != nil {
		set.store.release(set.f)
		set.f = nil
	}
}
