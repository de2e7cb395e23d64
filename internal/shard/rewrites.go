package shard

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// rewrites lists the series of one tenant in one shard whose past has changed, for those who keep windows of it. A point
// that is its series' newest changes no past, so a backlog that comes in order is not listed. It is changed under the
// shard's lock.
type rewrites struct {
	// keptUntil is a time after which nobody has kept a point. So a retry is not listed either, unless it is very late.
	keptUntil atomic.Int64
	// count numbers the changes, of which series has the latest. Any before those may have changed all series.
	count  atomic.Uint64
	series []seriestable.Key
}

func newRewrites() *rewrites {
	r := new(rewrites)
	r.keptUntil.Store(math.MinInt64)
	return r
}

// noteOverlap is for a write that may have put points among, or in the place of, others.
func (t *tenant) noteOverlap(key seriestable.Key, minT int64) {
	r := t.rewrites
	if minT > r.keptUntil.Load() {
		return
	}
	// This bounds the list to about a byte for each series.
	if len(r.series) >= max(32, t.known/8) {
		r.series = slices.Delete(r.series, 0, len(r.series)/2)
	}
	r.series = append(r.series, key)
	r.count.Add(1)
}

// noteAll is for a change that may concern any series.
func (r *rewrites) noteAll() {
	r.series = nil
	r.count.Add(1)
}

// noteList is for a shard that has just replaced a list of blocks. Only a seal is sure to leave all points as they were.
func (sh *Shard) noteList(before *block.List) {
	if before == sh.served.List {
		return
	}
	lacks := func(m *block.Meta) bool { return !sh.served.Names(m.Name) }
	isSealOrSame := sh.served.Sealed > before.Sealed || len(sh.served.Blocks) == len(before.Blocks)
	if !isSealOrSame || slices.ContainsFunc(before.Blocks, lacks) {
		for _, t := range sh.tenantsByNumber {
			t.rewrites.noteAll()
		}
	}
}

// keepUntil has changes up to a time listed from now on. It needs the lock for reading.
func (r *rewrites) keepUntil(t int64) {
	for old := r.keptUntil.Load(); old < t && !r.keptUntil.CompareAndSwap(old, t); old = r.keptUntil.Load() {
	}
}

// since returns the series that have changed since the count was some number, or false if any may have. It needs the lock for reading.
func (r *rewrites) since(count uint64) ([]seriestable.Key, bool) {
	n := r.count.Load() - count
	if n > uint64(len(r.series)) {
		return nil, false
	}
	return r.series[len(r.series)-int(n):], true
}
