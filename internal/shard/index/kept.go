package index

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/ctxsort"
)

// Kept is the series of all partitions that some matchers select, and the labels that their query needs. It knows nothing of
// time or points, so no write to a series that exists, and no deletion of points, can make it wrong. Only adding or
// removing series can, and a Keeper checks for both before each use. It is safe for concurrent use.
type Kept struct {
	// partitions are in order, and the series of each end at the same place of ends.
	partitions []model.Partition
	ends       []int
	// These have an element for each series. Within a partition they are in order of key.
	docs []Doc
	refs []Ref
	// groups numbers the series' needed labels from 1. It is nil if they need all.
	groups []uint32
	// Group n has the labels from labelEnds[n-1] up to labelEnds[n].
	labels    []byte
	labelEnds []uint32

	// answer is all that one has which was kept for a Question.
	answer []byte

	// It is true of one version of one index, up to some length, and after so many removals.
	version          uint64
	length, removals atomic.Int64
	// These are the Keeper's, under its lock.
	bytes  int64
	usedAt time.Duration
}

// bytesPerKept is the size of a series in a Kept.
const bytesPerKept = 4 + 16 + 4

// Of returns the series of one partition. The caller must not change them.
func (k *Kept) Of(p model.Partition) (docs []Doc, refs []Ref, groups []uint32) {
	i, ok := slices.BinarySearch(k.partitions, p)
	if !ok {
		return nil, nil, nil
	}
	from, to := 0, k.ends[i]
	if i > 0 {
		from = k.ends[i-1]
	}
	if k.groups != nil {
		groups = k.groups[from:to]
	}
	return k.docs[from:to], k.refs[from:to], groups
}

// Groups is above the number of every group.
func (k *Kept) Groups() int { return len(k.labelEnds) }

// Labels appends the labels of a group to dst.
func (k *Kept) Labels(dst []byte, group uint32) model.Labels {
	return append(dst, k.labels[k.labelEnds[group-1]:k.labelEnds[group]]...)
}

// changes returns how many series a version has been given, and how many of them have been removed.
func (v View) changes() (length, removals int64) {
	v.ix.mu.RLock()
	defer v.ix.mu.RUnlock()
	return int64(v.docs.len()), int64(v.removed)
}

// isTrueOf reports whether a search of the view would find the same series. It looks only at what has changed.
func (k *Kept) isTrueOf(ctx context.Context, v View, s *Search, matchers []*labels.Matcher) (bool, error) {
	if k.version != v.number {
		return false, nil
	}
	length, removals := v.changes()
	if known := k.length.Load(); known < length {
		if err := s.matchFrom(ctx, v, Doc(known), matchers); err != nil || len(s.docs) > 0 {
			return false, err
		}
		k.length.Store(length)
	}
	if k.removals.Load() < removals {
		isWhole := true
		v.each(k.docs, func(d Doc) { isWhole = isWhole && !v.docs.isRemoved(d) })
		if !isWhole {
			return false, nil
		}
		k.removals.Store(removals)
	}
	return true, nil
}

// A keptSeries is a series of a Kept that is being made.
type keptSeries struct {
	Ref
	doc          Doc
	owner, group uint32
}

func (a keptSeries) compare(b keptSeries) int {
	return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.Key, b.Key))
}

// living returns those of some docs that have not been removed.
func (v View) living(docs []Doc) []keptSeries {
	found := make([]keptSeries, 0, len(docs))
	v.each(docs, func(d Doc) {
		if !v.docs.isRemoved(d) {
			found = append(found, keptSeries{Ref: v.docs.refOf(d), doc: d, owner: v.docs.ownerOf(d)})
		}
	})
	return found
}

// fill searches a view. It takes over what is still true of an older Kept, which may be nil, so that a few new series
// cost little. It tells grow of the bytes that it is about to take, and gives up if that reports false.
func (k *Kept) fill(ctx context.Context, v View, s *Search, q Query, old *Kept, grow func(bytes int) bool) (ok bool, _ error) {
	if old == nil || old.version != v.number || len(old.labelEnds) > 2*len(old.docs) {
		old = &Kept{labelEnds: []uint32{0}}
	}
	length, removals := v.changes()
	k.version = v.number
	k.length.Store(length)
	k.removals.Store(removals)
	if err := s.matchFrom(ctx, v, Doc(old.length.Load()), q.Matchers); err != nil {
		return false, err
	}
	// Series that came during the search are left for the next one.
	known, _ := slices.BinarySearch(s.docs, Doc(length))
	if !grow(bytesPerKept*(len(old.docs)+known) + groupBytes(len(old.labelEnds), len(old.labels))) {
		return false, nil
	}
	added := v.living(s.docs[:known])
	if q.Labels != nil || q.OnlyNames {
		k.labels, k.labelEnds = slices.Clip(old.labels), slices.Clip(old.labelEnds)
		if ok, err := k.numberGroups(ctx, v, added, q, grow); !ok {
			return false, err
		}
		k.groups = make([]uint32, 0, len(old.docs)+len(added))
	}
	if err := ctxsort.Func(ctx, added, keptSeries.compare); err != nil {
		return false, err
	}
	k.docs, k.refs = make([]Doc, 0, len(old.docs)+len(added)), make([]Ref, 0, len(old.docs)+len(added))
	err := k.merge(ctx, v, old, added)
	return err == nil, err
}

// merge adds, in order, the series of an older Kept that have not been removed, and some more.
func (k *Kept) merge(ctx context.Context, v View, old *Kept, added []keptSeries) error {
	for from := 0; from < len(old.docs); from += seriesPerLock {
		v.reading(func() {
			for n := from; n < min(from+seriesPerLock, len(old.docs)); n++ {
				series := keptSeries{Ref: old.refs[n], doc: old.docs[n], owner: v.docs.ownerOf(old.docs[n])}
				if series.owner == 0 {
					continue
				}
				if old.groups != nil {
					series.group = old.groups[n]
				}
				for ; len(added) > 0 && added[0].compare(series) < 0; added = added[1:] {
					k.add(added[0])
				}
				k.add(series)
			}
		})
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	for _, series := range added {
		k.add(series)
	}
	return nil
}

func (k *Kept) add(series keptSeries) {
	if p := model.Partition(series.owner - 1); len(k.partitions) == 0 || k.partitions[len(k.partitions)-1] != p {
		k.partitions, k.ends = append(k.partitions, p), append(k.ends, 0)
	}
	k.docs, k.refs = append(k.docs, series.doc), append(k.refs, series.Ref)
	if k.groups != nil {
		k.groups = append(k.groups, series.group)
	}
	k.ends[len(k.ends)-1] = len(k.docs)
}

// groupBytes allows for slices that have grown to twice what they hold.
func groupBytes(groups, labelBytes int) int { return 2 * (4*groups + labelBytes) }

// numberGroups gives one new number to those of some series that have the same of what a query needs.
func (k *Kept) numberGroups(ctx context.Context, v View, series []keptSeries, q Query, grow func(bytes int) bool) (ok bool, _ error) {
	numbers := map[string]uint32{}
	var all, needed model.Labels
	for i := range series {
		all, needed = v.Labels(all[:0], series[i].doc), needed[:0]
		for name, value := range all.All() {
			if q.OnlyNames {
				needed = model.AppendLabel(needed, name, nil)
			} else if slices.ContainsFunc(q.Labels, func(n string) bool { return n == string(name) }) {
				needed = model.AppendLabel(needed, name, value)
			}
		}
		group, isKnown := numbers[string(needed)]
		if !isKnown {
			if !grow(groupBytes(1, len(needed))) {
				return false, nil
			}
			group = uint32(len(k.labelEnds))
			numbers[string(needed)] = group
			k.labels = append(k.labels, needed...)
			k.labelEnds = append(k.labelEnds, uint32(len(k.labels)))
		}
		if series[i].group = group; i%8 == 0 && ctx.Err() != nil {
			return false, ctx.Err()
		}
	}
	return true, nil
}
