package chunkfile

import (
	"bytes"
	"context"
	"math"

	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Merge writes the points of some chunk files, given in the order of the log, to one.
// It leaves out a tenant's points before its retention cutoff. However long a series is,
// it holds only a chunk or two of each chunk file at a time.
func Merge(ctx context.Context, to *table.Writer, files []*table.Table, cutoff func(tenant uint32) int64) error {
	m := merger{out: NewWriter(to), sources: make([]source, len(files))}
	for i, b := range files {
		s := &m.sources[i]
		s.baseTime = b.BaseTime()
		s.Use(b)
		s.Seek(nil)
	}
	for to.Err() == nil && ctx.Err() == nil {
		var lowest *source
		for i := range m.sources {
			s := &m.sources[i]
			if s.Err() != nil {
				return s.Err()
			}
			if s.Valid() && (lowest == nil || bytes.Compare(s.Key(), lowest.Key()) < 0) {
				lowest = s
			}
		}
		if lowest == nil {
			break
		}
		m.key = append(m.key[:0], lowest.Key()...)
		m.series(cutoff(lowest.Tenant()))
	}
	return ctx.Err()
}

type merger struct {
	out           *Writer
	sources       []source
	key           []byte
	step, pending chunk.Points
}

type source struct {
	table.Cursor
	baseTime int64
	points   chunk.Points // what is left of the last chunk decoded
	// next describes the chunk at the cursor, if that is of the series that is being merged.
	next    chunk.Summary
	hasNext bool
}

// look sets the source's next chunk, given the series that is being merged.
func (s *source) look(key []byte) {
	if s.hasNext = s.Valid() && bytes.Equal(s.Key(), key); s.hasNext {
		s.next = chunk.Summarize(s.Value(), s.baseTime)
	}
}

// pass moves the source beyond that chunk.
func (s *source) pass(key []byte) {
	s.Next()
	s.look(key)
}

// series merges the chunks under m.key.
func (m *merger) series(cutoff int64) {
	for i := range m.sources {
		m.sources[i].look(m.key)
	}
	for more := true; more; {
		more = m.copyChunk(cutoff) || m.mergeSome(cutoff)
	}
	m.out.Add(m.key, &m.pending)
	m.pending.Reset()
}

// copyChunk passes on the earliest chunk as it is, if it is long and overlaps no other.
func (m *merger) copyChunk(cutoff int64) bool {
	var earliest *source
	var own chunk.Summary
	others := int64(math.MaxInt64) // the earliest time in any other source
	for i := range m.sources {
		s := &m.sources[i]
		if s.points.Len() > 0 {
			others = min(others, s.points.T[0])
		} else if next, ok := &s.next, s.hasNext; ok && earliest == nil {
			earliest, own = s, *next
		} else if ok && next.MinT < own.MinT {
			others = min(others, own.MinT)
			earliest, own = s, *next
		} else if ok {
			others = min(others, next.MinT)
		}
	}
	// Encoding a chunk again costs several times more than copying it, so only the very shortest are joined.
	const long = 8
	if own.Points < long || own.MinT < cutoff || own.MaxT >= others || (m.pending.Len() > 0 && m.pending.Len() < long) {
		return false
	}
	m.out.Add(m.key, &m.pending)
	m.pending.Reset()
	m.out.addChunk(m.key, earliest.Value(), earliest.baseTime)
	earliest.pass(m.key)
	return true
}

// mergeSome moves points to m.pending, and reports whether there were any. It takes them
// up to the earliest end of any source's next chunk, since no source has more before that.
func (m *merger) mergeSome(cutoff int64) bool {
	until := int64(math.MaxInt64)
	more := false
	for i := range m.sources {
		s := &m.sources[i]
		if n := s.points.Len(); n > 0 {
			until = min(until, s.points.T[n-1])
			more = true
		} else if next, ok := &s.next, s.hasNext; ok {
			until = min(until, next.MaxT)
			more = true
		}
	}
	if !more {
		return false
	}
	m.step.Reset()
	for i := range m.sources {
		s := &m.sources[i]
		if next, ok := &s.next, s.hasNext; ok && s.points.Len() == 0 && min(next.MinT, next.MaxT) <= until {
			if err := chunk.Decode(&s.points, s.Value(), s.baseTime); err != nil {
				s.points.Reset()
				s.Fail(err)
			}
			s.pass(m.key)
		}
		n := s.points.Until(until)
		m.step.Add(&s.points, 0, n)
		s.points.Keep(n, s.points.Len())
	}
	m.step.Normalize()
	m.step.Clip(cutoff, math.MaxInt64)
	m.pending.Add(&m.step, 0, m.step.Len())
	if m.pending.Len() >= 2*chunk.MaxPoints {
		m.step.Reset()
		m.step.Add(&m.pending, 0, chunk.MaxPoints)
		m.out.Add(m.key, &m.step)
		m.pending.Keep(chunk.MaxPoints, m.pending.Len())
	}
	return true
}
