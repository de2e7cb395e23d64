package raw

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// BytesPerPart is about the memory that Share.Each and Divide take for each part of a series.
const BytesPerPart = 160

// partsPerCheck lie between two looks at the context.
const partsPerCheck = 64

// A Share is some whole series, which are still in parts. It is for kernels, which unlike Prometheus's engine need no
// order among the series, so that each share can be joined on a core of its own.
type Share []hashedPart

type hashedPart struct {
	part
	hash xxh3.Uint128 // of the labels
}

// Divide divides the series of some batches, which it keeps, into so many shares.
func Divide(ctx context.Context, batches [][]byte, count int) ([]Share, error) {
	shares := make([]Share, count)
	for _, batch := range batches {
		r := codec.NewReader(batch)
		for i := 0; r.Len() > 0; i++ {
			p := hashedPart{part: readPart(r)}
			p.hash = xxh3.Hash128(p.labels)
			share := &shares[p.hash.Lo%uint64(count)]
			*share = append(*share, p)
			if i%partsPerCheck == 0 && ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
		}
		if err := r.Err(); err != nil {
			return nil, err
		}
	}
	return shares, nil
}

// Each shows every series to visit, which may change the points but not keep them. grow is told of the memory that
// the halves of pairs take.
func (s Share) Each(ctx context.Context, grow func(bytes int64) error, visit func(model.Labels, Series) error) error {
	return s.each(ctx, &decoder{grow: grow}, visit)
}

// EachPair is Each, but also gives a half without a partner as a pair. The ranks must be those of model.SeriesID.
func (s Share) EachPair(ctx context.Context, grow func(bytes int64) error, visit func(model.Labels, Series) error) error {
	return s.each(ctx, &decoder{grow: grow, takesLoneHalves: true}, visit)
}

func (s Share) each(ctx context.Context, d *decoder, visit func(model.Labels, Series) error) error {
	// last has each series' last part, and previous the one before each part. Both count from 1.
	last := make(map[xxh3.Uint128]int32, len(s))
	previous := make([]int32, len(s))
	for i, p := range s {
		previous[i] = last[p.hash]
		last[p.hash] = int32(i + 1)
		if i%partsPerCheck == 0 && ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	var parts []part
	for _, n := range last {
		for parts = parts[:0]; n != 0; n = previous[n-1] {
			parts = append(parts, s[n-1].part)
		}
		series, err := d.decode(parts)
		if err != nil {
			return err
		}
		if err := cmp.Or(visit(parts[0].labels, series), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
