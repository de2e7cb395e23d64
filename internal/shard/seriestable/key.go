package seriestable

import (
	"math"

	"github.com/zeebo/xxh3"
)

// A Key names one incarnation of a series within a shard. A series that is forgotten and
// is then written again is a new incarnation, and gets a new key. Files are sorted by it. The high bits are a hash of
// the metric, which puts the series that one query reads side by side; the low
// bits are a serial number, from 1.
type Key uint64

const serialBits = 48

// NewKey returns the key of the shard's nth series.
func NewKey(metric []byte, serial uint64) Key {
	return JoinKey(uint16(xxh3.Hash(metric)), serial)
}

// JoinKey returns the key with a Metric and a Serial.
func JoinKey(metric uint16, serial uint64) Key { return Key(uint64(metric)<<serialBits | serial) }

// Metric is the hash of the series' metric.
func (k Key) Metric() uint16 { return uint16(k >> serialBits) }

// KeysOf returns the lowest and highest keys that a metric's series can have.
func KeysOf(metric []byte) (lowest, highest Key) {
	return NewKey(metric, 0), NewKey(metric, 1<<serialBits-1)
}

// Serial is higher for a series that the shard met later.
func (k Key) Serial() uint64 { return uint64(k) & (1<<serialBits - 1) }

// A Lifetime covers the timestamps of a series' points, in ticks of about a minute.
type Lifetime struct{ First, Last int32 }

const tickBits = 16

// EmptyLifetime is the Lifetime of a series without points.
func EmptyLifetime() Lifetime { return Lifetime{math.MaxInt32, math.MinInt32} }

// Between returns the shortest Lifetime that covers two timestamps.
func Between(minT, maxT int64) Lifetime { return Lifetime{tick(minT), tick(maxT)} }

func tick(t int64) int32 { return int32(min(max(t>>tickBits, math.MinInt32), math.MaxInt32)) }

// Union returns the shortest Lifetime that covers both.
func (l Lifetime) Union(o Lifetime) Lifetime {
	return Lifetime{min(l.First, o.First), max(l.Last, o.Last)}
}

// Overlaps reports whether the two share a tick.
func (l Lifetime) Overlaps(o Lifetime) bool { return max(l.First, o.First) <= min(l.Last, o.Last) }

// Bounds returns the first and last timestamps that l covers.
func (l Lifetime) Bounds() (minT, maxT int64) {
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

// End returns the bounds of the newest timestamp, unless the lifetime is empty or has no end.
func (l Lifetime) End() (earliest, latest int64, known bool) {
	return int64(l.Last) << tickBits, (int64(l.Last)+1)<<tickBits - 1, l.First <= l.Last && l.Last != math.MaxInt32
}
