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

// Series is some of the points of one series, in any order.
type Series struct {
	ID SeriesID
	// Labels is nil when the receiver is expected to know the series by its SeriesID.
	Labels     Labels
	Points     []Point
	Histograms []Histogram
	// Origin is 0 unless a decoder has numbered it. Series of one request with the same number agree in every label of
	// OriginPrefixes. Nothing may depend on it but the time that it takes to read them.
	Origin uint32
}

// HasPointIn reports whether s has a float or a histogram between two times, both included.
func (s *Series) HasPointIn(minT, maxT int64) bool {
	return slices.ContainsFunc(s.Points, func(p Point) bool { return minT <= p.T && p.T <= maxT }) ||
		slices.ContainsFunc(s.Histograms, func(h Histogram) bool { return minT <= h.T && h.T <= maxT })
}
