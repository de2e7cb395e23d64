package seriestable

import (
	"math"

	"github.com/zeebo/xxh3"
)

// A Key names one life of a series within a shard: a series that is forgotten and
// comes back gets a new one. Files are sorted by it. The high bits are a hash of
// the metric, which puts the series that one query reads side by side; the low
// bits are a serial number, from 1.
type Key uint64

const serialBits = 48

// NewKey returns the key of the shard's nth series.
func NewKey(metric []byte, serial uint64) Key {
	return Key(xxh3.Hash(metric)<<serialBits | serial)
}

// KeysOf returns the lowest and highest keys that a metric's series can have.
func KeysOf(metric []byte) (lowest, highest Key) {
	return NewKey(metric, 0), NewKey(metric, 1<<serialBits-1)
}

// Serial is higher for a series that the shard met later.
func (k Key) Serial() uint64 { return uint64(k) & (1<<serialBits - 1) }

// A Life covers the timestamps of a series' points, in ticks of about a minute.
type Life struct{ First, Last int32 }

const tickBits = 16

// Unborn is the Life of a series without points.
func Unborn() Life { return Life{math.MaxInt32, math.MinInt32} }

// Between returns the shortest Life that covers two timestamps.
func Between(minT, maxT int64) Life { return Life{tick(minT), tick(maxT)} }

func tick(t int64) int32 { return int32(min(max(t>>tickBits, math.MinInt32), math.MaxInt32)) }

// Join returns the shortest Life that covers both.
func (l Life) Join(o Life) Life { return Life{min(l.First, o.First), max(l.Last, o.Last)} }

// Overlaps reports whether the two share a tick.
func (l Life) Overlaps(o Life) bool { return max(l.First, o.First) <= min(l.Last, o.Last) }

// Bounds returns the first and last timestamps that l covers.
func (l Life) Bounds() (minT, maxT int64) {
	minT = int64(l.First) << tickBits
	maxT = (int64(l.Last)+1)<<tickBits - 1
	if l.First == math.MinInt32 {
		minT = math.MinInt64
	}
	if l.Last == math.MaxInt32 {
		maxT = math.MaxInt64
	}
	return minT, maxT
}
