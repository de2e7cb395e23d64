// Package head holds the points that a shard took since its last snapshot.
//
// A series' points are kept in the order of the log. Late and repeated points are appended like any other, and a reader
// normalizes them. Its values are a column of differences, about two bytes each, and none if they stay the same. Its
// timestamps are a position in a timeline, which it shares with the other series of its target. Nobody says which those
// are: series share a timeline for as long as their times happen to agree.
//
// Nothing is ever changed or freed but a whole Head, so there is no fragmentation and nothing to collect.
package head

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A Head is not safe for concurrent use while it is written.
type Head struct {
	pool      *slab.Pool
	series    slab.List[series] // by slot
	timelines slab.List[timeline]
	pieces    slab.List[byte]
	ended     slab.List[uint64] // a bit for each slot that has ended a segment
	lastPiece uint32
	forks     *[1 << forkBits]uint32 // numbers of timelines, by a hash of how they began

	// times has the first times of the timeline decoded.
	decoded uint32
	times   []int64
	buf     []byte
}

// A series' points are cut into segments, which bounds the work of a fork and the memory of a Decoder. Few series fill one.
// These fields are of the last.
type series struct {
	values   column
	timeline uint32
	count    uint16
	// histogramKiB is the size of its histograms, each rounded up.
	histogramKiB uint16
}

const (
	segmentPoints = chunk.MaxPoints
	segmentKiB    = 256
	// positionBytes is the size of a timeline's number and a count, in the piece that ends a segment.
	positionBytes = 4 + 2
)

// SeriesBytes is what a Head takes for each series, apart from PointBytes.
const SeriesBytes = int64(unsafe.Sizeof(series{}))

// New returns an empty Head.
func New(pool *slab.Pool) *Head { return &Head{pool: pool} }

// Append adds points to the series in a slot.
func (h *Head) Append(slot uint32, floats []model.Point, histograms []model.Histogram) {
	if slot >= h.series.Len() {
		h.series.Grow(h.pool, slot+1)
	}
	s := h.series.At(slot)
	for _, p := range floats {
		if h.admitFloat(s, p.T) {
			h.addFloat(&s.values, p.V)
			h.endSegmentIfFull(slot, s)
		}
	}
	for _, p := range histograms {
		h.advance(s, p.T)
		h.addHistogram(&s.values, p.Data)
		s.histogramKiB = uint16(min(int(s.histogramKiB)+len(p.Data)>>10+1, math.MaxUint16))
		h.endSegmentIfFull(slot, s)
	}
}

// admitFloat is advance, except that it may turn down a retry, which would lose to the float before it.
func (h *Head) admitFloat(s *series, t int64) bool {
	if s.count > 0 {
		if tl := h.timelines.At(s.timeline); tl.last == t && tl.count == s.count+1 {
			s.count++ // This is every series of a scrape but the first.
			return true
		} else if tl.last == t && tl.count == s.count && s.histogramKiB == 0 {
			return false
		}
	}
	h.advance(s, t)
	return true
}

func (h *Head) endSegmentIfFull(slot uint32, s *series) {
	if s.count == segmentPoints || s.histogramKiB >= segmentKiB {
		h.endSegment(slot, s)
	}
}

func (h *Head) hasEndedSegment(slot uint32) bool {
	return slot/64 < h.ended.Len() && *h.ended.At(slot / 64)&(1<<(slot%64)) != 0
}

func (h *Head) endSegment(slot uint32, s *series) {
	h.ended.Grow(h.pool, slot/64+1)
	*h.ended.At(slot / 64) |= 1 << (slot % 64)
	h.spill(&s.values, nil)
	position := h.addPiece(&s.values, positionBytes)[pieceHeader:]
	binary.LittleEndian.PutUint32(position, s.timeline)
	binary.LittleEndian.PutUint16(position[4:], s.count)
	*s = series{values: column{piece: s.values.piece}}
}

// PrefetchAppend begins to fetch what an Append to each of a few slots will change.
func (h *Head) PrefetchAppend(slots []uint32) { h.series.PrefetchAll(slots) }

// PrefetchTimeline does so for a slot's timeline. It waits for what PrefetchAppend has begun to fetch.
func (h *Head) PrefetchTimeline(slot uint32) {
	if slot < h.series.Len() {
		h.timelines.Prefetch(h.series.At(slot).timeline)
	}
}

// Absorb appends the points of a later head.
func (h *Head) Absorb(later *Head) {
	var stream []byte
	var p chunk.Points
	for slot := range later.series.Len() {
		stream = later.Stream(stream[:0], slot)
		for d := NewDecoder(stream); d.More(); p.Reset() {
			d.Next(&p)
			for i, t := range p.T {
				if len(p.H) > 0 && p.H[i] != nil {
					h.Append(slot, nil, []model.Histogram{{T: t, Data: p.H[i]}})
				} else {
					h.Append(slot, []model.Point{{T: t, V: p.V[i]}}, nil)
				}
			}
		}
	}
}

// PointBytes is the memory that grows with the points. At 4 GiB a Head can take no more.
func (h *Head) PointBytes() int64 { return h.timelines.Bytes() + h.pieces.Bytes() }

// Bytes is the Head's memory.
func (h *Head) Bytes() int64 { return h.series.Bytes() + h.ended.Bytes() + h.PointBytes() }

// Free drops every point.
func (h *Head) Free() {
	h.series.Free(h.pool)
	h.timelines.Free(h.pool)
	h.pieces.Free(h.pool)
	h.ended.Free(h.pool)
	*h = Head{pool: h.pool}
}
