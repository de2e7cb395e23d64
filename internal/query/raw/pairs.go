package raw

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/pair"
)

// AppendHalf is Append for one half of the pair with some labels. Its rank goes into a model.HalfLabel,
// and so do its delays, if it has any.
func AppendHalf(batch []byte, l model.Labels, rank uint64, late pair.Late, s *shard.Samples) []byte {
	half := binary.BigEndian.AppendUint64(nil, rank)
	if len(late) > 0 {
		half = late.Append(half)
	}
	return Append(batch, model.AppendLabel(slices.Clip(l), []byte(model.HalfLabel), half), s)
}

// AppendLead adds one half's scrapes of the lead that the pair with some labels follows. An empty list of delays marks them.
func AppendLead(batch []byte, l model.Labels, rank uint64, scrapes *chunk.Points) []byte {
	half := pair.Late{}.Append(binary.BigEndian.AppendUint64(nil, rank))
	return Append(batch, model.AppendLabel(slices.Clip(l), []byte(model.HalfLabel), half), &shard.Samples{T: scrapes.T, V: scrapes.V})
}

func (p part) isLead() bool { return len(p.half) == 9 && p.half[8] == 0 }

// rank tells one half from another, and sorts the preferred first.
func (p part) rank() []byte { return p.half[:min(len(p.half), 8)] }

// sender is the rank as a number, or 0 for a part that has none.
func (p part) sender() uint64 {
	var rank [8]byte
	copy(rank[:], p.half)
	return binary.BigEndian.Uint64(rank[:])
}

// lateIn returns the delays of the parts that one half has in different partitions.
func lateIn(parts []part) (all pair.Late, _ error) {
	for _, p := range parts {
		if r := codec.NewReader(p.half[len(p.rank()):]); r.Len() > 0 {
			all = all.With(pair.ReadLate(r)...)
			if err := r.Finish(); err != nil {
				return all, err
			}
		}
	}
	return all, nil
}

// Windows gives the windows of a pair in the form that Prometheus's functions take. It decodes a half when a window
// first has some of it.
type Windows struct {
	pair    *pair.Pair
	decoded map[*chunk.Points]promql.Series
	joined  promql.Series
}

// NewWindows returns the Windows of a pair, which last until that is reset.
func NewWindows(p *pair.Pair) *Windows {
	return &Windows{pair: p, decoded: map[*chunk.Points]promql.Series{}}
}

// FindWindows returns the Windows of the series with some labels, among those that Join has returned. They are nil
// unless it came as the halves of a pair.
func FindWindows(joined []storage.Series, l labels.Labels) (*Windows, error) {
	i, found := slices.BinarySearchFunc(joined, l, func(s storage.Series, l labels.Labels) int {
		return labels.Compare(s.Labels(), l)
	})
	if !found {
		return nil, fmt.Errorf("the series %v was not selected", l)
	}
	parts := joined[i].(*stored).parts
	if !hasHalves(parts) {
		return nil, nil
	}
	series, err := new(decoder).decode(parts)
	return NewWindows(series.Pair), err
}

// IsPair reports whether a series came as the halves of a pair. Its iterator then has only their times.
func IsPair(s storage.Series) bool {
	joined, ok := s.(*stored)
	return ok && hasHalves(joined.parts)
}

// Between is pair.Pair.Window. The result has no labels, and lasts until the next call.
func (w *Windows) Between(ctx context.Context, minT, maxT int64, f pair.Function) (promql.Series, error) {
	stretches, err := w.pair.Window(ctx, minT, maxT, f)
	if err != nil {
		return promql.Series{}, err
	}
	return w.join(stretches)
}

// Anchored is Between for pair.Pair.AnchoredWindow.
func (w *Windows) Anchored(ctx context.Context, minT, maxT int64, m pair.Margins, f pair.Function) (promql.Series, error) {
	stretches, err := w.pair.AnchoredWindow(ctx, minT, maxT, m, f)
	if err != nil {
		return promql.Series{}, err
	}
	return w.join(stretches)
}

func (w *Windows) join(stretches []pair.Stretch) (promql.Series, error) {
	w.joined.Floats, w.joined.Histograms = w.joined.Floats[:0], w.joined.Histograms[:0]
	for _, s := range stretches {
		points, err := w.decode(s)
		if err != nil || len(stretches) == 1 {
			return points, err
		}
		cut := len(w.joined.Histograms)
		w.joined.Floats = append(w.joined.Floats, points.Floats...)
		w.joined.Histograms = append(w.joined.Histograms, points.Histograms...)
		if len(points.Histograms) > 0 && points.Histograms[0].H.CounterResetHint == histogram.NotCounterReset {
			// The hint is about the point before it in its own half, which is not the one that it follows here.
			h := *points.Histograms[0].H
			h.CounterResetHint = histogram.UnknownCounterReset
			w.joined.Histograms[cut].H = &h
		}
	}
	return w.joined, nil
}

func (w *Windows) decode(s pair.Stretch) (promql.Series, error) {
	half, ok := w.decoded[s.Points]
	if !ok {
		var encoded shard.Samples
		for i, t := range s.Points.T {
			if len(s.Points.H) > 0 && s.Points.H[i] != nil {
				encoded.Histograms = append(encoded.Histograms, model.Histogram{T: t, Data: s.Points.H[i]})
			} else {
				half.Floats = append(half.Floats, promql.FPoint{T: t, F: s.Points.V[i]})
			}
		}
		var err error
		if half.Histograms, err = Histograms(&encoded); err != nil {
			return promql.Series{}, err
		}
		w.decoded[s.Points] = half
	}
	lo := sort.Search(len(half.Floats), func(i int) bool { return half.Floats[i].T >= s.Points.T[s.Lo] })
	hi := sort.Search(len(half.Floats), func(i int) bool { return half.Floats[i].T > s.Points.T[s.Hi-1] })
	return promql.Series{Floats: half.Floats[lo:hi], Histograms: half.Histograms[s.Lo-lo : s.Hi-hi]}, nil
}
