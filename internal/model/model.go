// Package model defines what Tidemark stores: label sets, their hashes, and points.
//
// A label set has exactly one encoding, so two series are the same if and only
// if their Labels are equal as bytes, and a SeriesID can be taken from the bytes alone.
// Timestamps are Unix milliseconds.
package model

import "slices"

// A Partition is the number of one of the cluster's Raft groups for series data, and of the shard that is its state
// machine.
type Partition uint32

// Point is one float measurement.
type Point struct {
	T int64
	V float64
}

// A Takeover is a point of a pair of senders that follows one of the other half after less than their scrape interval.
type Takeover struct {
	T, Interval int64
}

// A Junction is a stored point of a pair at about which the merged series changes halves, whether it shows that point or
// not. It has the halves' scrape interval there.
type Junction struct {
	T, Interval int64
	// Wait is the time until the other half goes on, if that is an interval or more. Otherwise it is 0.
	Wait int64
}

// A Half is some of the stored points of one half of a pair, in order and without stale markers.
type Half struct {
	// Rank is that of its SeriesID.
	Rank       uint64
	Points     []Point
	Histograms []Histogram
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
