package shard

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// This file decodes heads. A series' stream may hold a hundred million points, which would be gigabytes once decoded. So
// it is only ever decoded a piece at a time, unless a query has been granted the memory.

// writeChunkFiles writes the heads of one period, unless it has been sealed already. That takes one file, unless some
// series has a long stream that is out of order: a file must have each series' points in order of time, but those of a
// later file may be any. Snapshots then merge the files, which they do in bounded memory.
func (c *snapshot) writeChunkFiles(captured []*capturedSeries, heads []*periodHead) error {
	period := heads[0].period
	if period <= c.served.Sealed || !slices.ContainsFunc(heads, func(g *periodHead) bool { return g.PointBytes() > 0 }) {
		return nil
	}
	var points chunk.Points
	var unfinished []streamToWrite
	addFile := func(fill func(*chunkfile.Writer)) error {
		created, err := c.create(chunkFiles, provenance{period, c.serial}, func(t *table.Writer) error {
			fill(chunkfile.NewWriter(t))
			return c.sh.lifetime.Err()
		})
		c.next[chunkFiles] = append(c.next[chunkFiles], created...)
		return err
	}
	err := addFile(func(w *chunkfile.Writer) {
		var stream []byte
		for i, m := range captured {
			if i%PrefetchBatch == 0 {
				prefetchStreams(heads, captured[i:min(i+PrefetchBatch, len(captured))])
			}
			c.writingFor = c.tenants[m.Tenant].name
			stream = stream[:0]
			for _, g := range heads {
				stream = g.Stream(stream, m.slot)
			}
			s := streamToWrite{chunkfile.KeyOf(m.Tenant, m.Key), head.NewDecoder(stream)}
			s.writeWhileInOrder(w, &points)
			if s.More() {
				unfinished = append(unfinished, s)
				stream = nil
			}
		}
	})
	for err == nil && len(unfinished) > 0 {
		err = addFile(func(w *chunkfile.Writer) {
			for i := range unfinished {
				unfinished[i].writeWhileInOrder(w, &points)
			}
		})
		unfinished = slices.DeleteFunc(unfinished, func(s streamToWrite) bool { return !s.More() })
	}
	return err
}

type streamToWrite struct {
	key chunkfile.Key
	head.Decoder
}

// writeWhileInOrder writes one piece of the stream, and then those that lie wholly after the one before.
func (s *streamToWrite) writeWhileInOrder(w *chunkfile.Writer, points *chunk.Points) {
	var begun bool
	var last int64
	for s.More() {
		before := s.Decoder
		points.Reset()
		s.Next(points)
		if points.Len() == 0 {
			continue
		}
		if begun && slices.Min(points.T) <= last {
			s.Decoder = before
			return
		}
		points.Normalize()
		w.Add(s.key[:], points)
		begun = true
		last = points.T[points.Len()-1]
	}
}

// prefetchStreams reads ahead for some series. Files go by metric and memory by target, so each is a cache miss or more.
func prefetchStreams(heads []*periodHead, series []*capturedSeries) {
	slots := make([]uint32, 0, PrefetchBatch)
	for _, m := range series {
		slots = append(slots, m.slot)
	}
	for _, g := range heads {
		g.PrefetchStreams(slots, head.All())
	}
}

// decodeHeads fills r.recent with all that copyHeads has found. It calls ctx.Err between the pieces of a long stream.
func (r *reader) decodeHeads(ctx context.Context) error {
	// The streams are accounted for unless they are too short to matter. A histogram is copied out of them.
	const shortStreams = 16 << 10
	if points := head.Count(r.heads.streams); max(points, len(r.heads.streams)) > shortStreams {
		if err := r.meter.Add(points, 2*len(r.heads.streams)); err != nil {
			return err
		}
	}
	r.recent.Reset()
	start := 0
	for _, end := range r.heads.ends {
		from := r.recent.Len()
		d := head.NewDecoder(r.heads.streams[start:end.offset])
		for d.Next(&r.recent); d.More(); d.Next(&r.recent) {
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		r.deleted.erase(&r.recent, from, end.period-1)
		start = end.offset
	}
	return nil
}

// decodeHeadsWithin is decodeHeads for the points in [minT, maxT] alone, which are all that the meter is told of.
func (r *reader) decodeHeadsWithin(minT, maxT int64, meter *chunk.Meter) error {
	p := &r.recent
	p.Reset()
	start := 0
	for _, end := range r.heads.ends {
		for d := head.NewDecoder(r.heads.streams[start:end.offset]); d.More(); {
			from := p.Len()
			d.Next(p)
			p.EraseOutside(from, minT, maxT)
			r.deleted.erase(p, from, end.period-1)
			if minT == maxT {
				p.Normalize() // However many there are, they make one point.
				continue
			}
			if err := meter.Add(p.Len()-from, p.HistogramBytes(from)); err != nil {
				return err
			}
		}
		start = end.offset
	}
	return nil
}
