package block

import (
	"bytes"
	"context"
	"math"

	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Merge writes the points of some blocks, given in the order of the log, to one.
// It leaves out a tenant's points before its horizon. However long a series is,
// it holds only a chunk or two of each block at a time.
func Merge(ctx context.Context, to *table.Writer, blocks []*table.Table, horizon func(tenant uint32) int64) error {
	m := merger{out: NewWriter(to), sources: make([]source, len(blocks))}
	for i, b := range blocks {
		s := &m.sources[i]
		s.epoch = b.Epoch()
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
		m.series(horizon(lowest.Tenant()))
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
	epoch  int64
	points chunk.Points // what is left of the last chunk read
}

// refill reads the series' next chunk that reaches the horizon, if the last is used up.
func (s *source) refill(key []byte, horizon int64) {
	for ; s.points.Len() == 0 && s.Valid() && bytes.Equal(s.Key(), key); s.Next() {
		if _, last := chunk.Bounds(s.Value(), s.epoch); last < horizon {
			continue
		}
		if err := chunk.Decode(&s.points, s.Value(), s.epoch); err != nil {
			s.points.Reset()
			s.Fail(err)
		}
	}
}

// series merges the chunks under m.key. Each step takes from every source all points
// up to the earliest end of a chunk in hand, since no source has more before that.
func (m *merger) series(horizon int64) {
	for {
		until, more := int64(math.MaxInt64), false
		for i := range m.sources {
			s := &m.sources[i]
			if s.refill(m.key, horizon); s.points.Len() > 0 {
				until, more = min(until, s.points.T[s.points.Len()-1]), true
			}
		}
		if !more {
			break
		}
		m.step.Reset()
		for i := range m.sources {
			p := &m.sources[i].points
			n := p.Until(until)
			m.step.Add(p, 0, n)
			p.Keep(n, p.Len())
		}
		m.step.Settle()
		m.step.Clip(horizon, math.MaxInt64)
		m.pending.Add(&m.step, 0, m.step.Len())
		if m.pending.Len() >= 2*chunk.MaxPoints {
			m.step.Reset()
			m.step.Add(&m.pending, 0, chunk.MaxPoints)
			m.out.Add(m.key, &m.step)
			m.pending.Keep(chunk.MaxPoints, m.pending.Len())
		}
	}
	m.out.Add(m.key, &m.pending)
	m.pending.Reset()
}
