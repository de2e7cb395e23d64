package decode

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
)

// Cluster version 8 has no tallies. A request's deltas are stored as their sums, and the first sum of a millisecond
// stays.

// Origins tells a delta from an equal one of another stream, by a hash of its start time and of its time in
// nanoseconds. A retry has the same.
type Origins map[deltaKey]uint32

const bytesPerOrigin = 64

// Of returns the origin of a series' delta at t. It is 0 if that is not known, or if the delta changes nothing.
func (o Origins) Of(l model.Labels, t int64) uint32 { return o[deltaKey{xxh3.Hash128(l), t}] }

// noteOrigins takes the deltas of one series and millisecond.
func (b *Builder) noteOrigins(group []pendingDelta) {
	if b.Origins == nil {
		b.Origins = Origins{}
	}
	for _, d := range group {
		if s := &b.Series[d.series]; !isStale(s) && !isZero(s) {
			var times [16]byte
			binary.LittleEndian.PutUint64(times[:8], d.origin.Start)
			binary.LittleEndian.PutUint64(times[8:], d.origin.Time)
			// A sum does not depend on the order of the streams.
			b.Origins[deltaKey{xxh3.Hash128(s.Labels), timeOf(s)}] += uint32(xxh3.Hash(times[:]))
		}
	}
}

func isZero(s *model.Series) bool {
	if len(s.Points) > 0 {
		return s.Points[0].V == 0
	}
	return model.HistogramCount(s.Histograms[0].Data) == 0
}

func isStale(s *model.Series) bool {
	if len(s.Points) > 0 {
		return value.IsStaleNaN(s.Points[0].V)
	}
	return model.IsStaleHistogram(s.Histograms[0].Data)
}

// replaceBySum takes a series that has one tally.
func (b *Builder) replaceBySum(s *model.Series) {
	v, h, err := tally.Sum(s.Histograms[0].Data)
	switch {
	case err != nil:
		b.err = err
	case h != nil:
		s.Histograms[0].Data = h
	default:
		b.points = append(b.points, model.Point{T: timeOf(s), V: v})
		s.Points, s.Histograms = slices.Clip(b.points[len(b.points)-1:]), nil
	}
}

// needsAllDeltas reports whether the request cannot be stored in parts, since a sum must have all of its deltas.
func (b *Builder) needsAllDeltas() bool { return b.Origins != nil }
