package shard

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// Files and blocks never change, so a deletion is first kept as a tombstone, by which reads
// leave points out. A tombstone must spare the points that are written after it, even at the same
// timestamps. So a deletion ends the open period, and covers only that period and earlier ones.
//
// The leader then seals the period and rewrites the blocks that have deleted points (purge.go).
// Each replica drops the tombstone in its first snapshot after it has adopted the purged list,
// together with the last of its own files that the tombstone covers.

const (
	// Each deletion makes a period, and so a block that the partition's other tenants share. These
	// bound one tenant's tombstones: those that are yet to be purged, and the size of them all.
	maxUnpurged      = 64
	maxTombstoneSize = 2 * MaxDeletionSize
)

// ErrTooManyDeletions says that a tenant's earlier deletions must be purged first.
var ErrTooManyDeletions = errors.New("the tenant's earlier deletions are still being carried out; put many selectors in one request, or wait")

// A tombstone is a Deletion that has been applied. It never changes.
type tombstone struct {
	Deletion
	tenant   uint32
	period   uint64
	size     int
	matchers regex.Selectors // of stored labels
}

func newTombstone(d Deletion, tenant uint32, period uint64) *tombstone {
	d.Serials = nil
	return &tombstone{Deletion: d, tenant: tenant, period: period, size: d.size(), matchers: regex.NewSelectors(d.storedSelectors())}
}

func (t *tombstone) matches(ctx context.Context, ls model.Labels) (bool, error) {
	return t.matchers.Match(ctx, ls.Get)
}

func (t *tombstone) spans(lifetime seriestable.Lifetime) bool {
	first, last := lifetime.Bounds()
	return t.MinT <= first && last <= t.MaxT
}

func (t *tombstone) isOfWholeTenant() bool {
	return t.MinT == math.MinInt64 && t.MaxT == math.MaxInt64 && len(t.Selectors) == 1 && len(t.Selectors[0]) == 0
}

// tombstones are in the order of the log, and so of their periods.
//
// Every head, file and block is "purged through" some period: the tombstones up to that one do not
// concern it. For a block that is Meta.Purged. For the others it is the period before their own.
type tombstones []*tombstone

// after returns the tombstones that concern data which is purged through a period.
func (ts tombstones) after(purged uint64) tombstones {
	for len(ts) > 0 && ts[0].period <= purged {
		ts = ts[1:]
	}
	return ts
}

// overlapping returns the tombstones of a tenant that reach into a span of time.
func (ts tombstones) overlapping(tenant string, minT, maxT int64) (found tombstones) {
	for _, t := range ts {
		if t.Tenant == tenant && t.MinT <= maxT && minT <= t.MaxT {
			found = append(found, t)
		}
	}
	return found
}

// withReplicaLabels gives the tenant's present replica label to each tombstone that was made without one, before cluster
// version 10. Otherwise one that spares a half of a pair would purge it.
func (ts tombstones) withReplicaLabels(labelOf func(tenant string) string) (bound tombstones) {
	for _, t := range ts {
		if t.ReplicaLabel == nil {
			if d, label := t.Deletion, labelOf(t.Tenant); d.PicksHalves(label) {
				d.ReplicaLabel = &label
				t = newTombstone(d, t.tenant, t.period)
			}
		}
		bound = append(bound, t)
	}
	return bound
}

// matching appends to dst the tombstones that match a series.
func (ts tombstones) matching(ctx context.Context, dst tombstones, ls model.Labels) (tombstones, error) {
	for _, t := range ts {
		matched, err := t.matches(ctx, ls)
		if err != nil {
			return nil, err
		}
		if matched {
			dst = append(dst, t)
		}
	}
	return dst, nil
}

// erase drops the deleted ones among the points from a position on. Those have just been read
// from one source, which is purged through a period. The tombstones must all match their series.
func (ts tombstones) erase(points *chunk.Points, from int, purged uint64) {
	for _, t := range ts.after(purged) {
		points.Erase(from, t.MinT, t.MaxT)
	}
}

// hide reports whether nothing is left of a series in an on-disk index. The tombstones must all concern that index.
func (ts tombstones) hide(ctx context.Context, s *diskindex.Series) (bool, error) {
	for _, t := range ts {
		if !t.spans(s.Lifetime) {
			continue
		}
		if matched, err := t.matches(ctx, s.Labels); matched || err != nil {
			return matched, err
		}
	}
	return false, nil
}

// tombstones needs no lock. They are set under the lock, after the files that go with them.
func (sh *Shard) tombstones() tombstones {
	if ts := sh.deleted.Load(); ts != nil {
		return *ts
	}
	return nil
}

// Prepare readies a deletion for the log, on the leader, and must not be called again until that one is applied or lost.
// It fills in d.Serials. Matching may take long, so it is done once here, and not by every replica as it applies the entry.
// A deletion that has been applied already is emptied, so that it does nothing the second time.
func (sh *Shard) Prepare(ctx context.Context, d *Deletion) (err error) {
	logged, _ := sh.lists()
	own := sh.tombstones().overlapping(d.Tenant, math.MinInt64, math.MaxInt64)
	size := d.size()
	for _, t := range own {
		if t.ID == d.ID {
			d.Selectors = nil
			return nil
		}
		size += t.size
	}
	if size > maxTombstoneSize || own.unpurged(logged) >= maxUnpurged {
		return ErrTooManyDeletions
	}
	// Other replicas may not have evicted the series of the index files yet.
	d.Serials, err = sh.findSerials(ctx, d, true)
	return err
}

// findSerials returns, in order, those of the series in memory that a deletion names, and perhaps those in the index files.
func (sh *Shard) findSerials(ctx context.Context, d *Deletion, inFilesToo bool) (serials []uint64, _ error) {
	search := func(selector []*labels.Matcher) error {
		f, err := sh.store.match(ctx, Selection{
			Tenant: d.Tenant, Partitions: []model.Partition{sh.partition}, Matchers: selector, MinT: d.MinT, MaxT: d.MaxT,
			withoutBlocks: true, forDeletion: true,
		}, bounded, 0)
		if err != nil {
			return err
		}
		defer sh.store.release(f)
		if len(f.shards) == 0 {
			return nil
		}
		err = f.searchMemory(ctx, 0, func(_ index.Doc, _ uint32, rec *seriestable.Record) bool {
			serials = append(serials, rec.Key.Serial())
			return true
		})
		if err != nil || !inFilesToo {
			return err
		}
		return f.searchDisk(ctx, 0, func(s diskindex.Series) error {
			serials = append(serials, s.Key.Serial())
			return ctx.Err()
		})
	}
	for _, selector := range d.storedSelectors() {
		if err := search(selector); err != nil {
			return nil, err
		}
		slices.Sort(serials)
		serials = slices.Compact(serials)
	}
	return serials, nil
}

// Delete hides some of the points that have been appended so far, until they are purged. Those of d.Serials
// that have no point left are forgotten, and so stop counting as active. Like Append, it follows the log.
func (sh *Shard) Delete(d *Deletion) {
	sh.delete(*d, func(key seriestable.Key) bool {
		_, found := slices.BinarySearch(d.Serials, key.Serial())
		return found
	})
}

// DeleteTenant is Delete for all of a tenant's series and points.
func (sh *Shard) DeleteTenant(tenant string) {
	everything := Deletion{Tenant: tenant, Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	sh.delete(everything, func(seriestable.Key) bool { return true })
}

func (sh *Shard) delete(d Deletion, matches func(seriestable.Key) bool) {
	stone := newTombstone(d, 0, 0)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	t := sh.tenants[d.Tenant]
	if t == nil || len(d.Selectors) == 0 {
		return
	}
	t.noteChange(sh.clock.Load(), d.MinT, t.backfilledIn) // A deletion is no backfill.
	t.rewrites.noteAll()
	stone.tenant = t.number
	stone.period = sh.period.number
	if d.MaxT >= t.newest {
		// This covers no more points, but it does span lifetimes, which are rounded outwards.
		stone.MaxT = math.MaxInt64
	}
	sh.deleted.Store(new(append(slices.Clip(sh.tombstones()), stone)))
	sh.cut(d.ID + uint64(t.number))
	var others []placedKey
	for slot, rec := range sh.table.All() {
		switch {
		case rec.Tenant != t.number || !stone.spans(rec.Lifetime):
		case matches(rec.Key):
			if !rec.Forgotten() {
				sh.countForgotten(t, &rec.Trail)
			}
			sh.table.Edit(slot, emptyTrail)
		case rec.Forgotten() && rec.Lifetime != seriestable.EmptyLifetime():
			others = append(others, placedKey{slot, rec.Key})
		}
	}
	sh.noteUnmatched(stone, others)
}

// deletedTenants returns, by tenant's number, the last period of which all the tenant's data is deleted but may still be there.
func (ts tombstones) deletedTenants() map[uint32]uint64 {
	through := map[uint32]uint64{}
	for _, t := range ts {
		if t.isOfWholeTenant() {
			through[t.tenant] = t.period
		}
	}
	return through
}
