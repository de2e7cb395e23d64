package backup

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// A digest sums up the values of one metric, so that a backup's can be compared with a cluster's in little memory.
type digest struct {
	// slots are by their first time.
	slots         map[int64]slot
	first, last   int64
	hasHistograms bool
}

type slot struct{ points, sum uint64 }

func newDigest() *digest {
	return &digest{slots: map[int64]slot{}, first: math.MaxInt64, last: math.MinInt64}
}

// slotOf makes the slots short near the time of the backup, where a loss usually begins.
func slotOf(t int64, began time.Time) int64 {
	width := time.Hour
	if distance := began.Sub(time.UnixMilli(t)).Abs(); distance < 10*time.Minute {
		width = time.Second
	} else if distance < 6*time.Hour {
		width = time.Minute
	}
	return time.UnixMilli(t).Truncate(width).UnixMilli()
}

func (d *digest) add(ls model.Labels, samples *shard.Samples, began time.Time) {
	series := xxh3.Hash(ls)
	for t, value := range values(samples) {
		var point [16]byte
		binary.LittleEndian.PutUint64(point[:], uint64(t))
		binary.LittleEndian.PutUint64(point[8:], value)
		at := slotOf(t, began)
		d.slots[at] = slot{d.slots[at].points + 1, d.slots[at].sum + xxh3.HashSeed(point[:], series)}
		d.first, d.last = min(d.first, t), max(d.last, t)
	}
	d.hasHistograms = d.hasHistograms || len(samples.Histograms) > 0
}

// firstRefused returns the first slot, from some time on, in which a cluster has refused one of a backup's values, or
// math.MaxInt64. A slot in which it has more values shows nothing, since it went on recording while it was backed up.
func (d *digest) firstRefused(by *digest, from int64) int64 {
	for _, at := range slices.Sorted(maps.Keys(d.slots)) {
		if own, other := d.slots[at], by.slots[at]; at >= from && other != own && other.points <= own.points {
			return at
		}
	}
	return math.MaxInt64
}
