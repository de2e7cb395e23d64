package shard

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// bytesPerListed is what a listing holds for each series that matches.
const bytesPerListed = 16

// LabelNames lists, sorted, the label names of the selected series.
func (s *Store) LabelNames(ctx context.Context, sel Selection, memory budget.Payer) ([]string, error) {
	sel.needsOnlyNames = true
	return s.list(ctx, sel, memory, &lister{names: true})
}

// LabelValues lists, sorted, the values that the selected series have for a label.
func (s *Store) LabelValues(ctx context.Context, sel Selection, memory budget.Payer, name string) ([]string, error) {
	sel.NeededLabels = []string{name}
	return s.list(ctx, sel, memory, &lister{name: name})
}

// A lister gathers label names, or the values of one label. With matchers it has to find the series, and read their
// labels. Without any, as when a dashboard lists the metrics, it goes by the labels, and leaves most series alone.
type lister struct {
	*finder
	names bool
	name  string
	seen  map[string]struct{}
	// unheld is the bytes in seen that have not been paid for.
	unheld int
}

func (s *Store) list(ctx context.Context, sel Selection, memory budget.Payer, l *lister) ([]string, error) {
	l.seen = map[string]struct{}{}
	gather := l.gatherFromIndexes
	if ofReplica, _ := splitByLabel(sel.Matchers, sel.ReplicaLabel); len(ofReplica) > 0 {
		gather = l.gatherFromSeries
	}
	if err := gather(ctx, s, sel, memory); err != nil {
		return nil, err
	}
	delete(l.seen, model.HalfLabel)
	list := slices.Collect(maps.Keys(l.seen))
	return list, ctxsort.Func(ctx, list, strings.Compare)
}

// gatherFromSeries takes the labels as a read shows them. The indexes do not know the replica label by its name.
func (l *lister) gatherFromSeries(ctx context.Context, s *Store, sel Selection, memory budget.Payer) error {
	sel.needsOnlyNames, sel.NeededLabels = false, nil
	set, err := s.Select(ctx, sel, memory)
	if err != nil {
		return err
	}
	defer set.Close()
	l.finder = set.f
	var shown model.Labels
	for i := 0; i < set.Len() && err == nil; i++ {
		shown = set.Labels(i, shown)
		err = l.addLabels(ctx, shown)
	}
	return err
}

func (l *lister) gatherFromIndexes(ctx context.Context, s *Store, sel Selection, memory budget.Payer) (err error) {
	count := l.countMatching
	if len(sel.Matchers) > 0 {
		if !l.names {
			sel.Matchers = append(slices.Clip(sel.Matchers), &labels.Matcher{Type: labels.MatchNotEqual, Name: l.name})
		}
		l.finder, err = s.match(ctx, sel, memory, bytesPerListed)
	} else {
		l.finder, err = s.newFinder(sel, memory)
		count = l.countOccurring
	}
	if err != nil {
		return err
	}
	defer s.release(l.finder)
	if len(l.shards) == 0 {
		return nil
	}
	if err := l.finishDeletions(ctx); err != nil {
		return err
	}
	if l.kept != nil {
		err = l.addKept(ctx)
	} else {
		err = l.addCounted(ctx, count)
	}
	for i := 0; i < len(l.shards) && err == nil; i++ {
		err = l.searchIndexes(ctx, i, func(file *table.Table, q diskindex.Query, deleted tombstones) error {
			return l.addFrom(ctx, file, q, deleted)
		})
	}
	return err
}

func (l *lister) addLabels(ctx context.Context, of model.Labels) error {
	for name, value := range of.All() {
		if err := l.addLabel(name, value); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (l *lister) add(item []byte) error {
	const bytesPerEntry, bytesAtOnce = 64, 16 << 10
	if _, ok := l.seen[string(item)]; ok {
		return nil
	}
	l.seen[string(item)] = struct{}{}
	l.unheld += bytesPerEntry + len(item)
	if l.unheld < bytesAtOnce {
		return nil
	}
	bytes := l.unheld
	l.unheld = 0
	return l.reserve(bytes)
}

// itemOf returns what a label adds to the list, if anything.
func (l *lister) itemOf(name, value []byte) (item []byte, isListed bool) {
	if l.names {
		return name, true
	}
	return value, string(name) == l.name
}

func (l *lister) addLabel(name, value []byte) error {
	if item, isListed := l.itemOf(name, value); isListed {
		return l.add(item)
	}
	return nil
}

func (l *lister) addCounted(ctx context.Context, count func(context.Context) (*index.LabelCounter, error)) error {
	counter, err := count(ctx)
	if err != nil {
		return err
	}
	return counter.Each(ctx, nil, func(name, value []byte, _, _ int) error { return l.addLabel(name, value) })
}

// addKept goes by the groups of a kept selection. Once one series of a group has lived in the span, the others need no look.
func (l *lister) addKept(ctx context.Context) error {
	occurs := make([]bool, l.kept.Groups())
	for i := range l.shards {
		if err := l.markLiving(ctx, &l.shards[i], occurs); err != nil {
			return err
		}
	}
	var labels model.Labels
	for group := range occurs {
		if !occurs[group] {
			continue
		}
		labels = l.kept.Labels(labels[:0], uint32(group))
		if err := l.addLabels(ctx, labels); err != nil {
			return err
		}
	}
	return nil
}

// markLiving marks the groups that have a series in one shard which has lived in the span.
func (l *lister) markLiving(ctx context.Context, p *selectedShard, occurs []bool) error {
	during := seriestable.Between(p.minT, l.sel.MaxT)
	_, refs, groups := l.kept.Of(p.partition)
	for from := 0; from < len(refs); from++ {
		if occurs[groups[from]] {
			continue
		}
		to := min(from+seriesPerLock, len(refs))
		p.reading(func() {
			for n := from; n < to; n++ {
				if ref := refs[n]; !occurs[groups[n]] && p.table.HasKey(ref.Slot, ref.Key) {
					occurs[groups[n]] = p.table.Get(ref.Slot).Lifetime.Overlaps(during)
				}
			}
		})
		if err := ctx.Err(); err != nil {
			return err
		}
		from = to - 1
	}
	return nil
}

// countMatching counts the labels of the matching series in memory.
func (l *lister) countMatching(ctx context.Context) (*index.LabelCounter, error) {
	counter := l.view.NewLabelCounter()
	var docs []index.Doc
	for i := range l.shards {
		docs = docs[:0]
		err := l.searchMemory(ctx, i, func(doc index.Doc, _ uint32, _ *seriestable.Record) bool {
			docs = append(docs, doc)
			return true
		})
		if err == nil {
			err = counter.Add(ctx, docs)
		}
		if err != nil {
			return nil, err
		}
	}
	return counter, nil
}

// countOccurring counts the labels of enough of the series in memory to find all that are wanted.
func (l *lister) countOccurring(ctx context.Context) (*index.LabelCounter, error) {
	// It keeps a few bytes for each series, which is a fraction of what a match does.
	if err := l.reserve(l.view.Len() / 2 * bytesPerListed); err != nil {
		return nil, err
	}
	listing := l.view.NewListing(l.sel.Partitions, l.mayBeAlive, l.keepAlive)
	if l.names {
		return listing.Names(ctx)
	}
	return listing.Values(ctx, l.name)
}

// mayBeAlive rules out most of the ith shard's series that ended before the span.
func (l *lister) mayBeAlive(i int) seriestable.SlotFilter {
	p := &l.shards[i]
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.table.LivingFrom(seriestable.Between(p.minT, l.sel.MaxT))
}

// keepAlive returns those of some series of the ith shard that have lived in the span.
func (l *lister) keepAlive(i int, series []index.Candidate) []index.Candidate {
	p := &l.shards[i]
	during := seriestable.Between(p.minT, l.sel.MaxT)
	alive := series[:0]
	for some := range slices.Chunk(series, seriesPerLock) {
		p.reading(func() {
			for _, c := range some {
				if p.table.HasKey(c.Slot, c.Key) && p.table.Get(c.Slot).Lifetime.Overlaps(during) {
					alive = append(alive, c)
				}
			}
		})
	}
	return alive
}

// addFrom reads an on-disk index. Its rows of labels know nothing of deletions, so it reads the series until those are purged.
func (l *lister) addFrom(ctx context.Context, file *table.Table, q diskindex.Query, deleted tombstones) error {
	switch {
	case len(q.Matchers) > 0 && len(deleted) == 0 && l.sel.MayRecur:
		return l.addKeptFrom(ctx, file, q)
	case len(q.Matchers) > 0 || len(deleted) > 0:
		return l.findIn(ctx, file, q, deleted, func(s diskindex.Series) error { return l.addLabels(ctx, s.Labels) })
	case l.names:
		return l.diskSearch.Names(ctx, file, q.Tenant, q.During, l.add)
	}
	return l.diskSearch.Values(ctx, file, q.Tenant, l.name, q.During, l.add)
}
