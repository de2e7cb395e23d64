package raw

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/chunk"
)

// AppendHalf is Append for one half of the pair with some labels. Its rank goes into a model.HalfLabel.
func AppendHalf(batch []byte, l model.Labels, rank uint64, s *shard.Samples) []byte {
	return Append(batch, model.AppendLabel(l, []byte(model.HalfLabel), binary.BigEndian.AppendUint64(nil, rank)), s)
}

// rankOf undoes AppendHalf.
func rankOf(half model.Labels) uint64 {
	var rank [8]byte
	copy(rank[:], half.Get(model.HalfLabel))
	return binary.BigEndian.Uint64(rank[:])
}

// MergeHalves makes a batch of the points that merge takes of each pair, out of batches of their halves. It has
// every pair, even one without such points. grow is told of the memory that this takes.
func MergeHalves(ctx context.Context, halves [][]byte, now int64, grow func(bytes int64) error, merge func(*shard.PairMerger, *shard.Samples)) (merged []byte, _ error) {
	pairs := map[xxh3.Uint128][]part{}
	err := eachPart(ctx, halves, func(p part) error {
		key := xxh3.Hash128(p.labels.WithoutHalf())
		pairs[key] = append(pairs[key], p)
		return grow(BytesPerPart)
	})
	if err != nil {
		return nil, err
	}
	var merger shard.PairMerger
	var d decoder
	paid := 0
	for _, parts := range pairs {
		slices.SortFunc(parts, func(a, b part) int { return bytes.Compare(a.labels, b.labels) })
		if bytes.Equal(parts[len(parts)-1].labels.Get(model.HalfLabel), make([]byte, 8)) {
			continue // It has only the rank of a series without a replica label.
		}
		l := parts[0].labels.WithoutHalf()
		merger.Begin(l, now)
		for held := 0; len(parts) > 0; paid = max(paid, held) {
			n := 1
			for n < len(parts) && bytes.Equal(parts[n].labels, parts[0].labels) {
				n++
			}
			if err := d.decode(parts[:n]...); err != nil {
				return nil, err
			}
			held += merger.Add(rankOf(parts[0].labels), &d.samples)
			parts = parts[n:]
			if err := cmp.Or(grow(int64(max(0, held-paid))), ctx.Err()); err != nil {
				return nil, err
			}
		}
		var samples shard.Samples
		merge(&merger, &samples)
		before := len(merged)
		merged = Append(merged, l, &samples)
		if err := grow(int64(len(merged) - before)); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

// Replace returns batches in which the series of some replacements have, between two times, only the points of those.
// It overwrites both its arguments.
func Replace(ctx context.Context, batches, replacements [][]byte, minT, maxT int64, grow func(bytes int64) error) ([][]byte, error) {
	replaced := map[xxh3.Uint128]bool{}
	err := eachPart(ctx, replacements, func(p part) error {
		replaced[xxh3.Hash128(p.labels)] = true
		return grow(BytesPerPart)
	})
	if err != nil {
		return nil, err
	}
	all := slices.Concat(batches, replacements)
	var d decoder
	var encoded []byte
	for i, batch := range all {
		// A series never grows by losing points, so this stays behind what is being read.
		kept := batch[:0]
		err := eachPart(ctx, all[i:i+1], func(p part) error {
			if err := d.decode(p); err != nil {
				return err
			}
			if i < len(batches) && replaced[xxh3.Hash128(p.labels)] {
				d.drop(minT, maxT)
			}
			if len(d.samples.T)+len(d.samples.Histograms)+len(d.samples.Junctions) > 0 {
				encoded = Append(encoded[:0], p.labels, &d.samples)
				kept = append(kept, encoded...)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		all[i] = kept
	}
	return all, nil
}

func eachPart(ctx context.Context, batches [][]byte, visit func(part) error) error {
	for _, batch := range batches {
		for r := codec.NewReader(batch); r.Len() > 0; {
			p := readPart(r)
			if err := cmp.Or(r.Err(), ctx.Err()); err != nil {
				return err
			}
			if err := visit(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// A decoder reads one series at a time into samples, and reuses its memory.
type decoder struct {
	floats  chunk.Points
	samples shard.Samples
}

// decode joins the parts of a series. Its histograms point into them.
func (d *decoder) decode(parts ...part) error {
	d.floats.Reset()
	d.samples.Histograms = d.samples.Histograms[:0]
	for _, p := range parts {
		r := codec.NewReader(p.points())
		var t int64
		for range r.Count(9) {
			t += int64(r.Uvarint())
			d.floats.AddFloat(t, r.Float())
		}
		for range r.Count(2) {
			d.samples.Histograms = append(d.samples.Histograms, model.Histogram{T: r.Varint(), Data: r.Bytes()})
		}
		if err := r.Finish(); err != nil {
			return err
		}
	}
	if err := readChanges(&d.samples, parts); err != nil {
		return err
	}
	d.floats.Normalize()
	d.samples.T, d.samples.V = d.floats.T, d.floats.V
	slices.SortFunc(d.samples.Histograms, func(a, b model.Histogram) int { return cmp.Compare(a.T, b.T) })
	return nil
}

// drop removes the points between two times, both included.
func (d *decoder) drop(minT, maxT int64) {
	s := &d.samples
	from, _ := slices.BinarySearch(s.T, minT)
	to, _ := slices.BinarySearch(s.T, maxT+1)
	s.T, s.V = slices.Delete(s.T, from, to), slices.Delete(s.V, from, to)
	s.Takeovers = slices.DeleteFunc(s.Takeovers, func(o model.Takeover) bool { return minT <= o.T && o.T <= maxT })
	s.Junctions = slices.DeleteFunc(s.Junctions, func(j model.Junction) bool { return minT <= j.T && j.T <= maxT })
	s.Histograms = slices.DeleteFunc(s.Histograms, func(h model.Histogram) bool { return minT <= h.T && h.T <= maxT })
}
