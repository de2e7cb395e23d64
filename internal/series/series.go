// Package series defines what Tidemark stores: label sets, their hashes, and points.
//
// A label set has exactly one encoding, so two series are the same if and only
// if their Labels are equal as bytes, and an ID can be taken from the bytes alone.
// Timestamps are Unix milliseconds.
package series

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// Partition numbers one of the cluster's replicated logs, and the shard that it feeds.
type Partition uint32

// ID is the 128-bit hash of a series' tenant and labels.
type ID struct{ Hi, Lo uint64 }

func (id ID) String() string { return fmt.Sprintf("%016x%016x", id.Hi, id.Lo) }

// A Hasher gives the IDs of one tenant's series.
type Hasher struct{ seed uint64 }

// NewHasher returns the Hasher of a tenant in the cluster with the given seed.
func NewHasher(seed uint64, tenant string) Hasher {
	return Hasher{seed: xxh3.HashStringSeed(tenant, seed)}
}

// ID hashes a label set.
func (h Hasher) ID(l Labels) ID {
	sum := xxh3.Hash128Seed(l, h.seed)
	return ID{Hi: sum.Hi, Lo: sum.Lo}
}

// Point is one float measurement.
type Point struct {
	T int64
	V float64
}

// Series is some of the points of one series, in any order.
type Series struct {
	ID ID
	// Labels is nil when the receiver is expected to know the series by its ID.
	Labels     Labels
	Points     []Point
	Histograms []Histogram
}
