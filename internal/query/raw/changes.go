package raw

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/shard"
)

// A part that changes halves has its takeovers before its points, and then perhaps its junctions. sectionMark begins each
// of the two. Points that begin so are none, and end there.
const sectionMark = "\x00\x00"

func appendChanges(batch []byte, s *shard.Samples) []byte {
	if !s.ChangesHalves() {
		return batch
	}
	var encoded []byte
	for _, o := range s.Takeovers {
		encoded = codec.AppendVarints(encoded, o.T, o.Interval)
	}
	batch = codec.AppendBytes(append(batch, sectionMark...), encoded)
	if len(s.Junctions) == 0 {
		return batch
	}
	encoded = codec.AppendList(encoded[:0], s.Junctions, func(b []byte, j model.Junction) []byte { return codec.AppendVarints(b, j.T, j.Interval, j.Wait) })
	return codec.AppendBytes(append(batch, sectionMark...), codec.AppendList(encoded, s.Halves, appendHalf))
}

func appendHalf(b []byte, half model.Half) []byte {
	var last int64
	b = codec.AppendList(binary.AppendUvarint(b, half.Rank), half.Points, func(b []byte, p model.Point) []byte {
		b = codec.AppendFloat(binary.AppendUvarint(b, uint64(p.T-last)), p.V)
		last = p.T
		return b
	})
	return codec.AppendList(b, half.Histograms, func(b []byte, h model.Histogram) []byte {
		return codec.AppendBytes(binary.AppendVarint(b, h.T), h.Data)
	})
}

func readHalf(r *codec.Reader) model.Half {
	half := model.Half{Rank: r.Uvarint()}
	var t int64
	for range r.Count(9) {
		t += int64(r.Uvarint())
		half.Points = append(half.Points, model.Point{T: t, V: r.Float()})
	}
	for range r.Count(2) {
		half.Histograms = append(half.Histograms, model.Histogram{T: r.Varint(), Data: r.Bytes()})
	}
	return half
}

func hasSection(body []byte) bool {
	return len(body) > len(sectionMark) && string(body[:len(sectionMark)]) == sectionMark
}

// cutSection divides a body after its first section, if it has one. If that is malformed there are no points, which no
// reader accepts.
func cutSection(body []byte) (section, rest []byte) {
	if !hasSection(body) {
		return nil, body
	}
	r := codec.NewReader(body[len(sectionMark):])
	if section = r.Bytes(); r.Err() != nil {
		return nil, nil
	}
	return section, r.Rest()
}

func (p part) changesHalves() bool { return hasSection(p.body) }

func (p part) cut() (takeovers, junctions, points []byte) {
	takeovers, rest := cutSection(p.body)
	junctions, points = cutSection(rest)
	return takeovers, junctions, points
}

func (p part) points() []byte {
	_, _, points := p.cut()
	return points
}

// readChanges gives samples the takeovers, junctions and halves of a series' parts. Its histograms point into those.
func readChanges(into *shard.Samples, parts []part) error {
	into.Takeovers = into.Takeovers[:0]
	into.ForgetJunctions()
	for _, p := range parts {
		takeovers, junctions, _ := p.cut()
		for r := codec.NewReader(takeovers); r.Len() > 0 && r.Err() == nil; {
			into.Takeovers = append(into.Takeovers, model.Takeover{T: r.Varint(), Interval: r.Varint()})
		}
		if len(junctions) == 0 {
			continue
		}
		r := codec.NewReader(junctions)
		for range r.Count(3) {
			into.Junctions = append(into.Junctions, model.Junction{T: r.Varint(), Interval: r.Varint(), Wait: r.Varint()})
		}
		for range r.Count(3) {
			into.Halves = append(into.Halves, readHalf(r))
		}
		if err := r.Finish(); err != nil {
			return err
		}
	}
	slices.SortFunc(into.Takeovers, func(a, b model.Takeover) int { return cmp.Compare(a.T, b.T) })
	if len(parts) > 1 {
		slices.SortStableFunc(into.Junctions, func(a, b model.Junction) int { return cmp.Compare(a.T, b.T) })
		into.Halves = joinHalves(into.Halves)
	}
	return nil
}

// joinHalves makes one of the halves that have the same rank. Two parts of a series may both have a stored point.
func joinHalves(halves []model.Half) (joined []model.Half) {
	slices.SortFunc(halves, func(a, b model.Half) int { return cmp.Compare(a.Rank, b.Rank) })
	for _, half := range halves {
		if len(joined) == 0 || joined[len(joined)-1].Rank != half.Rank {
			joined = append(joined, half)
			continue
		}
		whole := &joined[len(joined)-1]
		whole.Points = union(whole.Points, half.Points, func(p model.Point) int64 { return p.T })
		whole.Histograms = union(whole.Histograms, half.Histograms, func(h model.Histogram) int64 { return h.T })
	}
	return joined
}

func union[P any](a, b []P, timeOf func(P) int64) []P {
	both := append(a, b...)
	slices.SortFunc(both, func(a, b P) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	return slices.CompactFunc(both, func(a, b P) bool { return timeOf(a) == timeOf(b) })
}

// Pair says where a series changes halves. It is nil if it does not.
func Pair(s *shard.Samples) (*kernel.Pair, error) {
	if !s.ChangesHalves() {
		return nil, nil
	}
	pair := &kernel.Pair{Takeovers: s.Takeovers, Junctions: s.Junctions}
	for _, half := range s.Halves {
		floats := make([]promql.FPoint, len(half.Points))
		for i, p := range half.Points {
			floats[i] = promql.FPoint{T: p.T, F: p.V}
		}
		pair.FloatHalves = append(pair.FloatHalves, floats)
		if len(half.Histograms) > 0 && len(s.Histograms) > 0 {
			histograms, err := Histograms(&shard.Samples{Histograms: half.Histograms})
			if err != nil {
				return nil, err
			}
			pair.HistogramHalves = append(pair.HistogramHalves, histograms)
		}
	}
	return pair, nil
}

// pairsByLabels has the series that change halves, by the hashes of their labels.
type pairsByLabels struct {
	series map[uint64][]*stored
	// The engine evaluates one series after another, so only the last that it has asked for is kept decoded.
	last    *stored
	decoded *kernel.Pair
}

func (m *pairsByLabels) add(s *stored) {
	if m != nil && slices.ContainsFunc(s.parts, part.changesHalves) {
		hash := s.labels.Hash()
		m.series[hash] = append(m.series[hash], s)
	}
}

// JoinedPair is Pair for the series with some labels, if Join has made the given ones.
func JoinedPair(joined []storage.Series, l labels.Labels) (*kernel.Pair, error) {
	if len(joined) == 0 {
		return nil, nil
	}
	first, ok := joined[0].(*stored)
	if !ok || first.pairs == nil {
		return nil, nil
	}
	m := first.pairs
	for _, s := range m.series[l.Hash()] {
		if !labels.Equal(s.labels, l) {
			continue
		}
		if s != m.last {
			var d decoder
			if err := d.decode(s.parts...); err != nil {
				return nil, err
			}
			pair, err := Pair(&d.samples)
			if err != nil {
				return nil, err
			}
			m.last, m.decoded = s, pair
		}
		return m.decoded, nil
	}
	return nil, nil
}
