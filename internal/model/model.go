// Package model defines what Tidemark stores: label sets, their hashes, and points.
//
// A label set has exactly one encoding, so two series are the same if and only
// if their Labels are equal as bytes, and a SeriesID can be taken from the bytes alone.
// Timestamps are Unix milliseconds.
package model

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
)

// A Partition is the number of one of the cluster's Raft groups for series data, and of the shard that is its state
// machine.
type Partition uint32

// SeriesID is a 128-bit hash of a series' tenant and labels. Sixteen of its bits are the same for all the series of
// one target: see TargetHash.
type SeriesID struct{ Hi, Lo uint64 }

// TargetHash is the hash of the labels that say which target the series was scraped from: instance, host and pod. A
// series that has none of them is a target by itself.
func (id SeriesID) TargetHash() uint16 { return uint16(id.Hi) }

func (id SeriesID) String() string { return fmt.Sprintf("%016x%016x", id.Hi, id.Lo) }

// AppendID appends the sixteen bytes that ReadID reads.
func AppendID(dst []byte, id SeriesID) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, id.Hi), id.Lo)
}

// ReadID reads what AppendID wrote.
func ReadID(r *codec.Reader) SeriesID { return SeriesID{Hi: r.Uint64(), Lo: r.Uint64()} }

// A Hasher gives the IDs of one tenant's series.
type Hasher struct{ seed uint64 }

// NewHasher returns the Hasher of a tenant in the cluster with the given seed.
func NewHasher(seed uint64, tenant string) Hasher {
	return Hasher{seed: xxh3.HashStringSeed(tenant, seed)}
}

// ID hashes a label set.
func (h Hasher) ID(l Labels) SeriesID {
	sum := xxh3.Hash128Seed(l, h.seed)
	id := SeriesID{Hi: sum.Hi, Lo: sum.Lo}
	target := h.seed
	for name, value, rest, ok := l.Next(); ok; name, value, rest, ok = rest.Next() {
		switch string(name) {
		case "host", "instance", "pod":
			target = xxh3.HashSeed(value, target)
			id.Hi = id.Hi&^math.MaxUint16 | target&math.MaxUint16
		}
	}
	return id
}

// Point is one float measurement.
type Point struct {
	T int64
	V float64
}

// Series is some of the points of one series, in any order.
type Series struct {
	ID SeriesID
	// Labels is nil when the receiver is expected to know the series by its SeriesID.
	Labels     Labels
	Points     []Point
	Histograms []Histogram
}

// HasPointIn reports whether s has a float or a histogram between two times, both included.
func (s *Series) HasPointIn(minT, maxT int64) bool {
	return slices.ContainsFunc(s.Points, func(p Point) bool { return minT <= p.T && p.T <= maxT }) ||
		slices.ContainsFunc(s.Histograms, func(h Histogram) bool { return minT <= h.T && h.T <= maxT })
}
