// Package raw carries series with all their points from the nodes that hold them
// to Prometheus's engine.
//
// A tenant that was resharded has series whose earlier points lie in one partition
// and later points in another. Join makes one series of such parts, so that no
// function ever sees half of one.
package raw

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard"
)

// BytesPerPoint is about what a float point takes in a batch.
const BytesPerPoint = 10

// Append adds a series to a batch. Two batches appended to each other are a batch.
func Append(batch []byte, l model.Labels, s *shard.Samples) []byte {
	return appendPart(batch, l, nil, s)
}

// appendPart is Append with some bytes before the points.
func appendPart(batch []byte, l model.Labels, preface []byte, s *shard.Samples) []byte {
	batch = codec.AppendBytes(batch, l)
	sizeAt := len(batch)
	batch = append(batch, 0, 0, 0, 0)

	batch = appendPoints(append(batch, preface...), s)
	binary.LittleEndian.PutUint32(batch[sizeAt:], uint32(len(batch)-sizeAt-4))
	return batch
}

func appendPoints(batch []byte, s *shard.Samples) []byte {
	batch = codec.AppendCount(slices.Grow(batch, (BytesPerPoint+1)*len(s.T)), len(s.T))
	var last int64
	for i, t := range s.T {
		batch = codec.AppendFloat(binary.AppendUvarint(batch, uint64(t-last)), s.V[i])
		last = t
	}
	batch = codec.AppendCount(batch, len(s.Histograms))
	for _, h := range s.Histograms {
		batch = codec.AppendBytes(binary.AppendVarint(batch, h.T), h.Data)
	}
	return batch
}

// stored is one series. Its points stay encoded until they are iterated over.
type stored struct {
	labels labels.Labels
	parts  []part
}

type part struct {
	labels model.Labels
	// half is the value of the label that AppendHalf has added.
	half []byte
	body []byte
}

func readPart(r *codec.Reader) part {
	all := model.Labels(r.Bytes())
	p := part{labels: all, body: r.Take(int(r.Uint32()))}
	if bytes.Contains(all, []byte(model.HalfLabel)) {
		p.labels = all.WithoutHalf()
		p.half = all[len(p.labels):].Get(model.HalfLabel)
	}
	return p
}

// Join returns the series of some batches, which it keeps, sorted by their labels.
func Join(batches [][]byte) ([]storage.Series, error) {
	var parts []part
	for _, batch := range batches {
		r := codec.NewReader(batch)
		for r.Len() > 0 {
			parts = append(parts, readPart(r))
		}
		if err := r.Err(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(parts, func(a, b part) int { return a.labels.Compare(b.labels) })
	joined := make([]storage.Series, 0, len(parts))
	for len(parts) > 0 {
		n := 1
		for n < len(parts) && bytes.Equal(parts[n].labels, parts[0].labels) {
			n++
		}
		joined = append(joined, &stored{labels: parts[0].labels.Prometheus(), parts: parts[:n]})
		parts = parts[n:]
	}
	return joined, nil
}

func (s *stored) Labels() labels.Labels { return s.labels }

func (s *stored) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it := emptied(reuse)
	if hasHalves(s.parts) {
		it.decodeTimes(s.parts)
	} else {
		it.decode(s.parts)
	}
	return it
}

// FromRows returns series that have a point at every step. Where a row has no
// value the point is a staleness marker, so a selector gives back the rows exactly.
func FromRows(rows []kernel.Row, g kernel.Grid) []storage.Series {
	all := make([]storage.Series, len(rows))
	for i, r := range rows {
		all[i] = &computed{r.Labels.Prometheus(), g, r.Values}
	}
	return all
}

type computed struct {
	labels labels.Labels
	grid   kernel.Grid
	values []float64
}

func (s *computed) Labels() labels.Labels { return s.labels }

func (s *computed) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it := emptied(reuse)
	for i, v := range s.values {
		it.points = append(it.points, point{t: s.grid.At(i), v: v})
	}
	return it
}

// Size says how much data there is.
type Size struct {
	// Series counts a series once for each of its parts.
	Series, Points, Bytes int
	// LongestLabels is the most bytes of labels that any series has.
	LongestLabels int
	// LongestPart is the most bytes of points that any part of a series has.
	LongestPart int
	Histograms  bool
}

// Measure returns the size of batches and rows together, without taking any memory.
// It stops reading a batch that is malformed, which Join will refuse.
func Measure(batches [][]byte, rows []kernel.Row) Size {
	var size Size
	add := func(l model.Labels, points int) {
		size.Series++
		size.Points += points
		size.LongestLabels = max(size.LongestLabels, len(l))
	}
	for _, row := range rows {
		add(row.Labels, len(row.Values))
		size.Bytes += len(row.Labels) + 8*len(row.Values)
	}
	for _, batch := range batches {
		size.Bytes += len(batch)
		for r := codec.NewReader(batch); r.Len() > 0 && r.Err() == nil; {
			p := readPart(r)
			points := codec.NewReader(p.body)
			size.LongestPart = max(size.LongestPart, len(p.body))
			floats := points.Count(9)
			add(p.labels, floats)
			for range floats {
				points.Uvarint()
				points.Float()
			}
			size.Histograms = size.Histograms || points.Count(2) > 0
		}
	}
	return size
}
