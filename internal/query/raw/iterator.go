package raw

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// iterator is a chunkenc.Iterator over the decoded parts of a series.
type iterator struct {
	points     []point
	histograms [][]byte
	at         int
	err        error
}

type point struct {
	t         int64
	v         float64
	histogram int32 // 1 + its index in histograms; 0 for a float
	hint      histogram.CounterResetHint
}

func emptied(reuse chunkenc.Iterator) *iterator {
	it, ok := reuse.(*iterator)
	if !ok {
		it = &iterator{}
	}
	*it = iterator{points: it.points[:0], histograms: it.histograms[:0], at: -1}
	return it
}

func (it *iterator) read(parts []part) {
	for _, p := range parts {
		r := codec.NewReader(p.body)
		var t int64
		for range r.Count(9) {
			t += int64(r.Uvarint())
			it.points = append(it.points, point{t: t, v: r.Float()})
		}
		for range r.Count(2) {
			it.points = append(it.points, point{t: r.Varint(), histogram: int32(len(it.histograms)) + 1})
			it.histograms = append(it.histograms, r.Bytes())
		}
		it.err = cmp.Or(it.err, r.Finish())
	}
	if len(parts) > 1 || len(it.histograms) > 0 {
		slices.SortFunc(it.points, func(a, b point) int { return cmp.Compare(a.t, b.t) })
	}
}

func (it *iterator) decode(parts []part) {
	it.read(parts)
	if len(it.histograms) > 0 {
		it.findResets()
	}
}

// decodeTimes gives a 0 at each time that any half of a pair has. The engine calls a range function only for a window
// that has a point, and the function then takes its real points from Windows.
func (it *iterator) decodeTimes(halves []part) {
	it.read(halves)
	for i, p := range it.points {
		it.points[i] = point{t: p.t}
	}
	it.points = slices.Compact(it.points)
}

// Histograms decodes a series' native histograms as a range selector sees them: without
// staleness markers, and with hints of counter resets. It ignores the series' floats.
func Histograms(s *shard.Samples) ([]promql.HPoint, error) {
	it := &iterator{points: make([]point, len(s.Histograms)), histograms: make([][]byte, len(s.Histograms)), at: -1}
	for i, h := range s.Histograms {
		it.points[i] = point{t: h.T, histogram: int32(i + 1)}
		it.histograms[i] = h.Data
	}
	it.findResets()
	points := make([]promql.HPoint, 0, len(s.Histograms))
	for it.Next() != chunkenc.ValNone {
		if t, h := it.AtFloatHistogram(nil); !value.IsStaleNaN(h.Sum) {
			points = append(points, promql.HPoint{T: t, H: h})
		}
	}
	return points, it.err
}

// findResets gives counter histograms the hints that Prometheus's storage would.
// A sender's own hint is about the point that it sent before, which may be
// missing here, so the buckets are compared instead.
func (it *iterator) findResets() {
	h := &histogram.FloatHistogram{}
	before := &histogram.FloatHistogram{}
	follows := false // a counter histogram
	for i := range it.points {
		p := &it.points[i]
		if p.histogram == 0 {
			follows = false
			continue
		}
		if err := model.DecodeHistogram(it.histograms[p.histogram-1], h); err != nil {
			it.err = err
			return
		}
		sent := h.CounterResetHint
		h.CounterResetHint = histogram.UnknownCounterReset
		switch {
		case sent == histogram.GaugeType:
			p.hint = sent
		case follows && sent != histogram.CounterReset && !h.DetectReset(before):
			p.hint = histogram.NotCounterReset
		}
		follows = sent != histogram.GaugeType && !value.IsStaleNaN(h.Sum)
		h, before = before, h
	}
}

func (it *iterator) kind() chunkenc.ValueType {
	switch {
	case it.at >= len(it.points) || it.err != nil:
		return chunkenc.ValNone
	case it.points[it.at].histogram > 0:
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

func (it *iterator) Next() chunkenc.ValueType {
	it.at++
	return it.kind()
}

// millis keeps go vet from taking Seek for a mistaken io.Seeker.
type millis = int64

func (it *iterator) Seek(t millis) chunkenc.ValueType {
	it.at = max(it.at, 0)
	for it.at < len(it.points) && it.points[it.at].t < t {
		it.at++
	}
	return it.kind()
}

func (it *iterator) At() (int64, float64) { return it.points[it.at].t, it.points[it.at].v }
func (it *iterator) AtT() int64           { return it.points[it.at].t }
func (it *iterator) AtST() int64          { return 0 }
func (it *iterator) Err() error           { return it.err }

func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("raw: every histogram is a float histogram")
}

func (it *iterator) AtFloatHistogram(h *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	if h == nil {
		h = &histogram.FloatHistogram{}
	}
	p := it.points[it.at]
	it.err = cmp.Or(it.err, model.DecodeHistogram(it.histograms[p.histogram-1], h))
	h.CounterResetHint = p.hint
	return p.t, h
}
